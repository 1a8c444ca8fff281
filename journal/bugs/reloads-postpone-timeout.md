# Reloads postponed the timeout of a client whose sample list had changed

The client loads its dataset again in each session, and the time of those loads did not count toward its timeout. The run could then wait without
end, and the drop guard appeared only briefly, so `gpsl run accept-loss` could not end the wait.

A `Leave("sample_list_changed")` now counts as a problem of that client, so that later loads do not postpone its timeout.
