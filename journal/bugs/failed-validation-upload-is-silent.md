# A failed validation upload was neither repeated nor reported

**Case:** `failed_validation_upload_is_silent`, found by an independent test of the row store. After an I/O error of 5 s, the final evaluation waited for an offline clinic.

**Cause.** Each session had one attempt for each epoch, and five paths ended it without a word.

**Fix.** All of them log the cause and show it among the status's client problems. An upload that failed, or whose rows the store lost, is repeated after a heartbeat interval,
which doubles up to 300 s. One that is too large is not. The room of the failed upload counts as free, since a large set would otherwise be too large at its second attempt.

**Test.** `test_failed_validation_upload_is_reported_and_repeated`. **Cost**, not measured: a lasting failure costs its client one attempt every 5 minutes.
