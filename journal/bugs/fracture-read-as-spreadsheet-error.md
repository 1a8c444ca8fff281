# A fracture with an underscore was read as a spreadsheet's error

Found by an independent check of the labels reader. 0.3.0 does not have it.

**Symptom.** `#rib_fracture` or `#NOF_L` in a findings column made the unlisted classes unknown instead of negative.

**Cause.** [The pattern for `#GETTING_DATA`](spreadsheet-errors-train-as-negative.md) matched any two words.

**Fix.** It matches that value alone.

**Test.** `test_declared_name_is_another_finding`. **Cost.** Translations of `#GETTING_DATA` count as findings.
