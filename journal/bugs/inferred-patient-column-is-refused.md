# Newly recognized patient columns refused valid labels files

Case `upgrade_refuses_repeated_patient_column`, found by an independent test of patient recognition.

**Symptom.** The upgrade held a run whose file had `Patient No` twice. Two rows of one image with different `Participant` cells, and the exact id `1.25e+08`, were refused too. A body part in `Subject` became the patient.

**Cause.** A column that only a pattern had recognized was parsed as strictly as `patient_id`, and the test for rounding ignored letter case.

**Fix.** Such a column may repeat or disagree. An id in `Subject` or `Participant` needs a digit. A lowercase exponent below 11 is exact, as R writes it.

**Test.** tests/data/test_patients.py.

**Cost.** Names without a digit in those two columns need `patient_column`. An image with two ids has only one of them.
