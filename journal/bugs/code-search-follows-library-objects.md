# The search of a step's code did not end in a large process

Found by the full test suite, in which trainers within the test process hung at their start.

**Cause.** The new search of the values that code reads followed a library's objects without a limit. One `assert` in a Task led it to pytest's session and its 6,000 tests. Any library with a large object graph could do that.

**Fix.** It searches the 32 nearest objects of libraries. Layers and the Task's own objects have no limit.

**Cost.** A change in a further library object is not noticed.

**Test.** tests/model/test_code_search_limit.py.
