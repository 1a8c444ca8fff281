# A lasting burst timed out the client of a frozen run

A burst of unreadable samples may be an outage, so the leader retries until `departure_timeout_s`, and then drops only those samples.
In a frozen run the client departed for `no_progress` instead, and lost its readable samples too. The history check found it.

The leader remembered the accepted blocks from the failed transfer's `next_block` on. The store had already moved that to the transfer's end,
so the range was empty, and no request ever had `accepts_bursts`. The first guess, that two failed requests overwrite each other's
range, was wrong, but possible. The simulated clients had only bursts shorter than the timeout.

The session now keeps the set of all accepted blocks until they arrive. `test_lasting_bursts.py` failed in 24 of 24 seeds before, and in none after.
