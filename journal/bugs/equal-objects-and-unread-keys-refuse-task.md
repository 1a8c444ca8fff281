# An equal new object, or an unread key, refused a Task

Cases: `repeated_model_setup_refuses_task`, `unread_config_key_refuses_task`. Found by an independent test of the comparison of the client half's values, which had caused both.

**Causes.** Layers and helpers were compared by identity, so a set-up method that both builders call counted as a change. A dict that the client half passes to a function counted as read in full.

**Fix.** A replaced object without parameters is equal if its attributes are. A dict that is only passed on, and whose keys the code names, is compared in those keys.

**Failed attempt.** That alone missed the other entries if a helper names one key and forwards `**options` (`helper_hides_changed_dict_entry`). Such a helper now makes every dict count in full.

**Cost.** A change is still missed if one helper names a key, and another reads the rest.

**Test.** tests/model/test_read_values.py.
