# Upgraded RMSprop runs differed from 0.3.0

**Lead.** Weights were reported to differ by 0.008, without a script. If an upgrade changed an exact run, that would be a wrong answer.

**Method.** On real processes, train with RMSprop and momentum, pause at step 40, change the release, and export at steps 41, 60, 200 and 1,500.
The table has the largest difference from a run that stays on its first release.

| Started by | Continued by | Schedule | Difference |
| --- | --- | --- | --- |
| 0.3.0 | 0.4.0, with and without the native kernel | Default, and 4 × 2 | 0 |
| 0.3.0 | 0.4.0 | Default, across two epoch boundaries | 0 |
| 0.2.0 | 0.4.0 | The same | 0 |
| 0.2.0 | 0.3.0 | The same | 0, 0.07, 0.19, 0.36 |

**Conclusion.** 0.4.0 continues all these runs bit for bit. The one difference found is a fault of 0.3.0, which
[took a run of 0.2.0 out of exact training](upgrade-ends-exact-training.md). That probably explains the lead, though the figure of 0.008 was not reproduced.
The changed integrated update does not: RMSprop never uses it.
