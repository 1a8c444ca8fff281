# Two checks of the cluster simulation were too weak

Found by an independent review of the tests. Neither hid a bug: 1,500 seeds, and 400 with trials, pass the stricter checks.

- **Sealed windows.** The simulated operator accepted every such loss, so a hold without any timeout survived random sweeps. Each client that the hold names must now
  have had a fault within the timeout, or have changed data. A hold for an unreadable sample names none, and needs a client with such a sample.
  The planted bug `hold_sealed_windows_without_a_timeout` fails at seed 0.
- **Missed samples.** `GuardChecker` ignored the samples that stay dropped after a return. It now counts them, less the absent clients' used samples.
  Random seeds rarely depend on that term: a guard without it passes 400. tests/replica/coordinator/test_drop_guard.py covers it.
