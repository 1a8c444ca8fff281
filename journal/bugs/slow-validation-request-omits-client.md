# One slow validation request omitted a healthy clinic

Cases `slow_validation_request` and `slow_validation_request_during_training`, from a lead of an independent test.

**Symptom.** A request of 600 samples took 30 s with `departure_timeout_s = 10`. The evaluation listed the clinic as missing.

**Cause.** A request has up to 4,096 rows, and only its reply counted as progress. During training, the evaluation also ignored the reports of loads.

**Fix.** The client reports its chunks as it reports other loads, and an evaluation that awaits the client always counts those reports.

**Limit.** One sample, or one `load_batch` call, must still end within the timeout. [Slow chunks](slow-chunk-times-out-client.md) report their samples, which also covers the automatic chunk size (`slow_validation_with_default_chunks_omits_client`, found by an independent test). With early stopping, reports extend the departure timeout at most six times.

**Test.** `test_validation_request_reports_each_chunk_as_progress` and `test_load_report_of_an_awaited_client_is_progress`.

**Cost.** One short connection for each heartbeat interval of validation. Not measured.
