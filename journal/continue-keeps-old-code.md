# A continuation without new limits keeps the run's code

Case `continue_keeps_old_code`, found by an independent test of the operator's tools.

**Symptom.** After the Task's file was updated without a restart, `gpsl run continue --lr-factor 0.5` trained the old
code, and `accept-build` exited with 0.

**Cause.** Only new limits load the Task again, but docs/deployment.md said that every continuation does.

**Fix.** Partial: the behaviour is unchanged, so the case still fails. The run keeps its recorded code on every host, as
after `resume`; loading it again would reload every client's dataset within the epoch. The page now says so, and
`accept-build` reports an unchanged build and asks for the restart.

**Test.** `tests/cli/test_accept_build.py`.

**Cost.** None.
