# A starting client ignored SIGTERM

Seen once, in the clean-up of another case: a client that was terminated during its imports started anyway, and ran on.

**Cause.** The handler raised `SystemExit` inside the interrupted code, which can catch it. The import that did is not known.

**Fix.** The handler ends the process directly, at no cost. Test: tests/cli/test_startup_signal.py.
