# Open: reloads postpone the timeout of a client whose sample list has changed

The client loads its dataset again for each request, and the time of those loads does not count toward its timeout. The run can then wait without
end, and the drop guard appears only briefly. It was reproduced with the row store, but the timeout code is shared.

`experiments/reload_timeout/fix.patch` has a fix and its test. It has not run since the row store was reverted.
