# More spreadsheet errors trained as negative

**Case:** `spreadsheet_errors_train_as_negative`, found by an independent test of the clients. `#N/D`, `#N/B`, `#GETTING_DATA` and `Err:502` in a findings column made every class negative.

**Cause.** The pattern of error values needed a final `!` or `?`.

**Fix.** It includes those forms. Accepting every name that starts with `#` was rejected, because `#NOF` denotes a fracture.

**Test.** `test_unknown_findings_are_unknown_for_every_class`. **Cost.** None.
