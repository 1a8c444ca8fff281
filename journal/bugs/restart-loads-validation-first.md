# A restart changed the order of the dataset calls

Case `restart_loads_validation_first`, found by an independent check of the clients' dataset loading.

**Symptom.** A restarted client trained on other token ids, because its two datasets shared an encoder that numbers
tokens as they appear.

**Cause.** To [save a load of epoch 0](continue-never-offers-return.md), the client first tried
`load_validation_dataset` alone. That call's effect on the Task remained.

**Fix.** That attempt is undone.

**Test.** `test_restarted_client_loads_the_training_data_first` in tests/client/test_reused_dataset.py.

**Cost.** A restarted client loads twice again. [Completed loads now extend its timeout](boundary-restart-times-out-slow-load.md).
