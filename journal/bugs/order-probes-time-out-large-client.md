# The check of an epoch's order timed a healthy client out

`order_probes_time_out_large_client`, found by an independent test of the clients. With 400,000 images of 88 ms, a client sent no
heartbeat for 360 s at an evaluation. `order_probes_time_out_client` shows the same.

**Cause.** 1,024 probes were loaded before and after each dataset call, for up to two epochs, even without a validation method.

**Fix.** After 20 rows, the probes stop at 1% of `departure_timeout_s`, and a search for moved samples at 10%. A Task without
validation loads none at an evaluation. The search now draws its rows, because its stride could miss every probe of a rotated
dataset.

**Test.** tests/client/test_order_probes.py. **Cost.** In a large, slow dataset, a shuffle that no list or array shows is less
likely to be detected: at 88 ms, the search expects one match in 11,000 rows.
