"""Text from a Task reaches the coordinator even if it holds a file name that is not UTF-8."""

from gpsl.errors import TaskError
from gpsl.model.loading import describe_exception


def test_exception_text_has_no_surrogate():
    assert describe_exception(ValueError("caf\udce9")) == r"ValueError: caf\udce9"
    assert describe_exception(TaskError("caf\udce9")) == r"caf\udce9"
