# The export omitted extra state that is no tensor

Case `export_omits_extra_state`. Found by an independent test of the operator's tools.

**Symptom.** The export of a split model lacked `2._extra_state`, so the unsplit model's `load_state_dict` raised.

**Cause.** A safetensors file holds only tensors, and the check of `split_model` compared only tensors.

**Fix.** That check refuses such an entry before the first step, and names it. Encoding it in the file's metadata would
not help, because `load_file` returns only tensors. A Task can return a tensor instead, or override `export_state_dict`.
A run in progress with such a model needs that override to continue; its export is unchanged.

**Test.** `DictionaryState` in `tests/client/test_split_check.py`.
