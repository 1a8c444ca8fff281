# Open: a few clients' uploads on a slow link cause elections

Case `unpaced_uploads_depose_leader`, which needs root and depends on timing, so it is not in the repository. Found by an independent test of slow links. 0.5.0 has it too.

**Symptom.** Each of 3 replicas had a link of 8 Mbit/s with a buffer of 1 s, and 5 clients uploaded rows of 128 kB to the store. In three runs of 70 s, 2, 8 and 2 leaders stepped down, and one run reached only step 14 of 125.
With a buffer of 400 ms there was at most one election. No run lost a commit. On one shared link, rows for later steps also delayed the next commit by 50 s and more.

**Cause.** `needs_pacing` is false below 32 clients, whatever the bytes. Each client keeps up to 16 MiB in transit, and the followers' replies wait behind that in the link's queue.

**Why it is open.** No fix was tried. Pacing every client count adds a round trip to each upload of small runs, and its effect on such links has not been measured.

**Test.** `test_uploads_of_a_few_clients_that_fill_a_slow_link_are_paced` (`xfail`) shows only the cause.
