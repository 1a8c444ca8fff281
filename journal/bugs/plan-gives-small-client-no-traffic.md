# `gpsl plan` gave a small client no traffic

Found during [unreleased work](../decisions/unreleased-speed-work.md) on the plan. In a long run, a small client's upload and download were 0 bytes.

**Cause.** The timing model simulates a sample of the windows, and scaled their traffic. A client that none of them had drawn got nothing.

**Fix.** The omitted windows add their expectation. It costs nothing measurable by design, and was not measured.

**Test.** `test_shortened_run_counts_the_traffic_of_a_client_that_it_never_draws`.
