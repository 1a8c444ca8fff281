# The lookup reported a second use of a borrowed sample

Case: `lookup_reports_borrowed_sample_twice`, `lookup_reports_second_use_of_borrowed_sample`. Found by the independent history check, and an independent test of the operator's tools.

**Cause.** After a continuation with other data, the reopened epoch's list begins with the borrowed samples. The lookup judged each list alone.

**Fix.** If the first list shows the use, those positions of a later list do not count.

**Failed attempt.** Requiring the position in the later list. A client often gets no report while that epoch is open, so an equal id suffices. Without ids it does not, so every later report now has the new order.

**Cost.** None.

**Test.** tests/audit/test_borrowed_sample_lookup.py.
