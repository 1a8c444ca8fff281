# A config key with a counter's name paused a pipelined run

Case `scheduler_guard_refuses_equal_name`, found by an independent check of the trainer's fixes.

**Symptom.** "the client-side scheduler reads 'self.steps'", although it read `self.config["steps"]`.

**Cause.** Each name and string in the code was matched with every namespace.

**Fix.** A key matches only a dict. An attribute matches only its owner, if the code names that. Any other read still
matches every namespace, and so do equal keys of two dicts that the code reaches.

**Test.** tests/replica/trainer/test_scheduler_objects.py.

**Cost.** One more pass over the functions' instructions in each restore.
