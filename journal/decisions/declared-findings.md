# Every finding is declared

**Problem.** A column of findings makes each unlisted class negative, so any other spelling of a class is a wrong label. 0.4.0 refused names that
resembled a class, by five rules that had each followed one bug. `Left effusion` for `Pleural Effusion` and `awaiting review` still trained as negative.

| Option | Result |
| --- | --- |
| More resemblance rules | `Enlarged heart` does not resemble `Cardiomegaly`. The rules also refused real findings, such as `Pericardial effusion` beside `Effusion`. |
| A default list of other findings, such as ChestX-ray14's | Its `Effusion` would be negative for a class `Pleural Effusion`. |
| A warning for each other name | Nobody reads the logs of 900 clinics. |
| **The Task declares the other findings** | Chosen. A name that nobody has reviewed cannot become a label. `findings.py` went from 134 to 76 lines. |

The error lists all undeclared names of the file (up to 300), so one `gpsl client --check` is enough. The first prototype accepted `-`, which folds to an
empty name, and a cell of separators alone. Both are names now; only `[]` and `{}` are empty lists. A declared name overrides a word for unknown.

**Not closed.** A synonym that the user declares as another finding. If no row then lists the class, a warning says so.

The same rule, to refuse what is ambiguous, replaced the guess for clinic lists: two stray quotes and an address of two lines are the same bytes,
so a value of several lines is an error there.

**Test.** `test_only_a_declared_name_is_negative`: 20 of 20 seeds fail on 0.4.0.
