"""The search for a Task's generators stops before the unrelated objects of the process."""

import importlib
import logging
import random
import sys
import textwrap

import pytest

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


def is_seeded(generator, owner):
    state = generator.getstate()
    PrivateGenerators(owner).seed_all(1)
    return generator.getstate() != state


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
