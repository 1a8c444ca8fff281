"""The searches for a Task's state and generators stop before the unrelated objects of the process."""

import importlib
import logging
import random
import sys
import textwrap

import pytest
from torch import nn

from gpsl.model.checks.shared_variables import find_shared_variables
from gpsl.model.private_generators import MAX_LIBRARY_OBJECTS, PrivateGenerators


@pytest.fixture
def import_source(monkeypatch, tmp_path):
    names = []

    def import_module(name, source, directory="project"):
        (tmp_path / directory).mkdir(exist_ok=True)
        (tmp_path / directory / f"{name}.py").write_text(textwrap.dedent(source))
        monkeypatch.syspath_prepend(tmp_path / directory)
        names.append(name)
        return importlib.import_module(name)

    yield import_module
    for name in names:
        sys.modules.pop(name, None)


def list_variables(task):
    variables, _ = find_shared_variables(task, nn.Identity())
    return {f"{owner}.{name}" for owner, names in variables.items() for name in names}


def is_seeded(generator, owner):
    state = generator.getstate()
    PrivateGenerators(owner).seed_all(1)
    return generator.getstate() != state


def test_name_refers_only_to_the_module_in_which_code_uses_it(import_source):
    import_source("scope_helpers", "decoder, history, calls = [], [], []\ndef add_call(): calls.append(1)")
    source = """
        from scope_helpers import add_call
        history, step = [], []
        class Task:
            def compute_loss(self):
                return add_call(), history, self.decoder
    """
    task = import_source("scope_task", source).Task()
    assert list_variables(task) == {"scope_task.history", "scope_helpers.calls"}


@pytest.mark.parametrize(
    "statement", ["scope_helpers.calls.append(1)", "from scope_helpers import calls; calls.append(1)"]
)
def test_variable_of_another_module_is_found(import_source, statement):
    import_source("scope_helpers", "calls, unused = [], []\ndef get_rate(): return 1")
    source = f"""
        import scope_helpers
        from scope_helpers import get_rate
        class Task:
            def compute_loss(self):
                {statement}
                return get_rate()
    """
    assert list_variables(import_source("scope_task", source).Task()) == {"scope_helpers.calls"}


@pytest.mark.parametrize("prefix", ["site", "dist"])
def test_package_of_another_environment_is_not_user_code(import_source, prefix):
    source = "sessions = []\ndef get_sessions(): return sessions"
    import_source(f"{prefix}_library", source, f"{prefix}-packages")
    source = f"""
        import {prefix}_library as library
        class Task:
            def compute_loss(self):
                return library.get_sessions()
    """
    assert not list_variables(import_source("scope_task", source).Task())


def test_search_below_a_library_variable_is_bounded(import_source):
    source = "session = []\ndef get_session(): return session"
    library = import_source("session_library", source, "site-packages")
    shallow_generator, deep_generator = random.Random(), random.Random()
    library.session += [[[index] for index in range(MAX_LIBRARY_OBJECTS)], [shallow_generator]]
    library.session.append([[[deep_generator]]])
    assert is_seeded(shallow_generator, library.get_session)
    assert not is_seeded(deep_generator, library.get_session)
    assert is_seeded(deep_generator, library.session)


def test_generator_search_omits_loggers_and_module_namespaces(import_source):
    module = import_source("scope_helpers", "import random\ngenerator = random.Random()")
    logger = logging.Logger("scope")
    logger.addFilter(module.generator.choice)
    assert not is_seeded(module.generator, [logger, vars(module)])
    assert is_seeded(module.generator, logger.filters)


def test_generator_search_does_not_enter_pytest_through_an_assert(monkeypatch, pytestconfig):
    def check_rate(rate):
        assert rate > 0

    monkeypatch.setattr(pytestconfig, "generator", random.Random(), raising=False)
    assert not is_seeded(pytestconfig.generator, check_rate)
