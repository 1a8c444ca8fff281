# A dataset shared state that the model builder had created

Case `dataset_shares_model_state`, a lead from an independent check of the Task's state. It reproduced in three forms.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `load_dataset` drew other samples after a restart | The Task's generators were listed before `build_client_model` created one | They are listed again after it |
| Inputs depended on the weights that the last pass had loaded | `__getitem__` read a trainable parameter | Refused if a sample changes with the parameters |
| Values that `load_dataset` wrote into the model were lost | Each pass loads the committed weights | Refused by the tensor's name |

Both refusals compare bytes, so an augmentation cannot cause them. Frozen tensors may be shared. `load_dataset` now always sees the
initial weights.

**Test.** tests/client/test_task_state.py. **Cost.** Two copies of the client half for each `load_dataset` call, and six sample loads for each run.
