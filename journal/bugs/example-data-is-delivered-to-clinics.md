# The example images were delivered to every clinic

Case: `example_data_is_delivered_to_clinics`. Found by an independent test of Task delivery.

**Cause.** The packer did not know `--example-data`, so a directory of patient images inside `--task-dir` was packed.

**Fix.** It omits every file that can be reached from `--example-data`, by device and inode, so links in either direction count. One directory for both is refused.

**Failed attempt.** Refusing a `--task-dir` below the example directory broke `--example-data .`, which is valid. A slow test found that.
Accepting it delivered the images that a labels file above listed inside the Task's directory, so such a directory may now hold no image.

**Rejected.** Comparing contents, which would also find copies. It would omit a small table that both directories need.

**Cost.** One `stat` for each example file. `run sign-task` needs the same option to get the same archive.

**Tests.** `test_example_data_is_omitted_by_whichever_path_names_it` in tests/deployment/test_packages.py.
