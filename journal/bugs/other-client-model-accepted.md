# A client with another model was admitted

Case `other_client_model_accepted`, found by an independent test of Tasks.

**Symptom.** A client with another dilation trained, and had an accuracy of 0.5 beside 1.0.

**Cause.** The fingerprint had only layer types and tensor shapes.

**Fix.** The handshake also compares the layers' arguments, constant buffers and the source of the user's `forward`
methods. The ledger keeps the old fingerprint, so stored runs continue. The whole source was rejected here: clinics may
adapt how they load their data.

**Test.** tests/model/test_task_code.py.

**Cost.** Protocol version 4. A function or a global constant that `forward` only refers to is not compared.
