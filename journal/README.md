# Journal

`decisions/` has one file for each design decision: the problem, the options with their measurements, and the failed attempts.
`bugs/` has one file for each defect, named after its symptom. Entries describe the code of their time, so their paths and
figures can be out of date. The [manual](../docs/README.md) describes the present product.

## Sampling and membership

- [Global sampling against fixed local batch sizes](decisions/global-sampling-claim.md)
- [Timeouts, the drop guard and returns](decisions/membership.md). **Partly superseded** (the guard) by [drop-guard](decisions/drop-guard.md).
- [One drop guard for every loss](decisions/drop-guard.md)
- [Timers across failovers and operator commands](decisions/departure-timers.md)
- [A return tripled a small client's share](decisions/return-bias.md)
- [A client that missed the opening lost the epoch](decisions/no-return-after-boundary.md)
- [What an unreadable sample costs a run](decisions/unreadable-samples.md). **Partly superseded** (the void windows) by [substitution](decisions/substitution.md).
- [An event that costs only its own rows](decisions/substitution.md)
- [Deferring a stalled client's slots, against pipelining](decisions/deferred-slots.md)
- [Deferring a silent client, against waiting for it](decisions/deferral.md). **Partly superseded** (as the default) by [deferral-bias](decisions/deferral-bias.md).
- [Deferral biased the batches by default](decisions/deferral-bias.md)
- [Deferral is removed](decisions/deferral-removed.md)
- [Finding the slow client, and training hours](decisions/slow-clients.md)
- [Batches commit in the order in which they were drawn](decisions/batch-order.md)

## Replication

- [Processes, the ledger and attempts](decisions/architecture.md). **Partly superseded** (the path of tensors) by [data-plane](decisions/data-plane.md).
- [Fast failover without spurious elections](decisions/consensus-elections.md)
- [Catching up when the blobs are already collected](decisions/consensus-blobs-and-catch-up.md). **Partly superseded** (retained blobs, and who counts) by [blob-streaming](decisions/blob-streaming.md).
- [Repairing a log without discarding intact records](decisions/log-repair.md)
- [Changing the replicas](decisions/replica-change.md)
- [A leader that cannot work](decisions/leader-liveness.md)
- [The commit gap at a failover](decisions/failover.md)
- [The latency of one commit: a third less, and still above 3 ms](decisions/commit-latency.md)
- [Committing a large state at every step](decisions/large-state-commit.md). **Partly superseded** (one blob and its prefix) by [state-parts](decisions/state-parts.md).
- [A state is an index and content-addressed parts](decisions/state-parts.md)
- [A frozen run commits groups of windows](decisions/grouped-commits.md)
- [Streaming a state, and relaying it through all followers](decisions/blob-streaming.md)
- [A wiped replica votes before it has the old log](decisions/log-backfill.md)
- [A client skips missed commits with a Merkle proof](decisions/long-runs.md)

## Staleness and the client-side update

- [Exact training is the default](decisions/exact-default.md)
- [Automatic pipeline settings](decisions/automatic-settings.md). **Partly superseded** (as the default) by [exact-default](decisions/exact-default.md).
- [An automatic schedule that earns its staleness](decisions/automatic-schedule.md). **Superseded** by [staleness-ramp](decisions/staleness-ramp.md).
- [A schedule that changes during a run](decisions/window-schedule.md)
- [The client-side optimizer at a staleness of 4,096 steps](decisions/staleness-recipe.md). **Superseded** by [client-update](decisions/client-update.md).
- [A staleness ramp for every model, and a trial that loses no step](decisions/staleness-ramp.md). **Partly superseded** (some constants) by [high-adam-rate](decisions/high-adam-rate.md).
- [The client-side update of a long, delayed window](decisions/client-update.md). **Superseded** by [integrated-update](decisions/integrated-update.md).
- [The order of client-side updates and server-side steps](decisions/client-update-order.md)
- [Integrating the Task's optimizer over a window](decisions/integrated-update.md). **Partly superseded** (some constants) by [high-adam-rate](decisions/high-adam-rate.md).
- [The default update ruined a model with a high rate](decisions/high-adam-rate.md)
- [The trial abandoned the reference for some seeds](bugs/trial-abandons-the-reference.md)
- [Less damping where gradients agree: rejected](decisions/gated-damping.md)
- [Abandoned runs](decisions/abandoned-runs.md)

## Speed and memory

- [Where 0.6.0 stands: the table before the changes](decisions/baseline-0.6.0.md)
- [Where the reference epoch's time goes](decisions/where-the-time-goes.md)
- [The reference epoch: baseline, profile, and why it takes about 300 s](decisions/reference-epoch.md)
- [The synchronous step: 5 times Flower, not 10](decisions/synchronous-step.md)
- [Rounds that cost less](decisions/round-latency.md)
- [Taking tensors out of the coordinator](decisions/data-plane.md)
- [Why a replica's memory rose](decisions/gateway-memory.md)
- [Pacing the leader's link](decisions/pacing.md)
- [Keeping a slow uplink busy](decisions/wide-activations.md)
- [8-bit and 4-bit rows](decisions/quantization.md)
- [Bytes and CPU time for each X-ray](decisions/xray-bytes.md)
- [The trainer's step outside its matrix products](decisions/trainer-dispatch.md). **Partly superseded** (the autograd call) by [step-capture](decisions/step-capture.md).
- [Sharing a step among workers](decisions/sharded-step.md)
- [The trainer's threads](decisions/trainer-threads.md)
- [Capturing the server-side step](decisions/step-capture.md)
- [A native matrix product behind PyTorch](decisions/matrix-products.md)
- [The CUDA path](decisions/gpu.md)
- [10,000 clients with automatic settings](decisions/ten-thousand-clients.md)
- [Faults and scale on separate machines](decisions/separate-machines.md)
- [What the rules of 0.5.0 cost](decisions/cost-of-the-rules.md)
- [The software's share of an exact step](decisions/exact-step.md)
- [Connections select BBR, and exchange padding once](decisions/slow-start.md)
- [A replayed step in one native call](decisions/native-step.md)
- [Many steps in one native call](decisions/native-bursts.md)
- [The time and CPU cost of the reference epoch](decisions/reference-cost.md)
- [Figures that the manual no longer has](decisions/earlier-figures.md)

## Tasks and training state

- [Ordinary PyTorch must train as it does unsplit](decisions/plain-pytorch.md)
- [One rule for a Task's state](decisions/state-rule.md)
- [Splitting a library's model by name](decisions/split-model.md)
- [One alias table, and every extension object watched](decisions/alias-table.md). **Superseded** by [state-rule](decisions/state-rule.md).
- [A changed horizon beside the Task's own rate changes](decisions/ambiguous-rates.md). **Partly superseded** (repeated changes) by [state-rule](decisions/state-rule.md).
- [Early stopping and continued runs](decisions/continuing-a-run.md)
- [Every client proves the run's Task code](decisions/task-code-proof.md)
- [One process imports one run's Task once](decisions/process-lifetime.md)
- [Check every validation batch](decisions/validation-output-check.md). **Partly superseded** (the single pass) by [single-pass-removed](decisions/single-pass-removed.md).
- [Validation refuses outputs that are not batch-first](decisions/single-pass-removed.md)
- [Values that a dataset method changes and the server side reads](decisions/dataset-methods-change-server-values.md). **Superseded** by [state-rule](decisions/state-rule.md).
- [The chest X-ray example](decisions/chest-xray-example.md)

## Client data

- [The image dataset and its CSV reader](decisions/image-dataset.md)
- [Decoders for compressed DICOM](decisions/dicom-decoders.md)
- [A clinic's rate: loader processes, reduced decoding and the pixel cache](decisions/clinic-rate.md)
- [Every finding is declared](decisions/declared-findings.md)
- [A split keeps each patient on one side](decisions/patient-groups.md)
- [One current dataset instead of order probes](decisions/one-current-dataset.md)
- [A log of used samples for datasets without ids](decisions/use-log.md). **Superseded** by [manifests](decisions/manifests.md).
- [Checking stored samples without a clock](decisions/repeated-load-check.md)
- [Three changes of the data that no client can detect exactly](decisions/sample-identity-limits.md)
- [Manifests: every sample is loaded by its id](decisions/manifests.md)
- [Admit validation samples, instead of searching for moved ones](decisions/validation-admission.md)

## Security and privacy

- [Certificates and bundles](decisions/certificates.md)
- [One connector for replicas, clients and operators](decisions/dialing.md)
- [Secure aggregation](decisions/secure-aggregation.md)
- [A window commits whole, and gives one sum](decisions/failover-and-departure-skip-client-update.md)
- [A repeated run gives a second sum](decisions/second-sum-in-repeated-run.md)
- [The restore procedure omitted the roster](decisions/restore-undoes-revocation.md)
- [Hiding the sample ids behind their digest](decisions/sample-list-digest.md)
- [The plan reconstructs inputs with trained decoders](decisions/reconstruction-decoder.md)

## Planning and audit

- [The timing model](decisions/timing-model.md)
- [The plan models the drop guard and the overlapped replication](decisions/plan-models-drop-guard.md)
- [The search of `gpsl tune`](decisions/schedule-search.md)
- [The remaining time](decisions/eta.md)
- [Sampling statistics for the audit](decisions/audit-statistics.md)
- [The audit's time at 10,000 clients](decisions/audit-speed.md)
- [`gpsl plan` models prefetch, compares three recipes, and answers sooner](decisions/plan-recipes.md)
- [P5 tests sliding spans and runs of absence](decisions/sliding-spans-and-absences.md)
- [The audit works in segments, and keeps its rows in temporary files](decisions/streaming-audit.md)

## Tests and maintenance

- [How much the deterministic simulation detects](decisions/consensus-simulation.md)
- [Deterministic simulation of the whole cluster](decisions/deterministic-simulation.md)
- [The tests' running time](decisions/test-time.md)
- [The tests that two redesigns removed](decisions/removed-split-tests.md)
- [Installation and lower bounds](decisions/installation.md)
- [Why the source of 0.5.0 is larger than that of 0.4.0](decisions/source-size.md)
- [Which code for runs from before 0.4.0 was removed](decisions/upgrade-emulation-removed.md)
- [Runs from before 0.6.0 do not continue](decisions/obsolete-runs.md)
- [Subpackages by job](decisions/package-layout.md)
- [Tests that earlier fixes had weakened](decisions/weakened-tests.md)
- [The tests that 0.7.0 changed or removed](decisions/test-changes-0.7.0.md)
- [The state of the reviews' defects, the leads and the later finds in 0.6.0](decisions/defect-reviews.md)
- [An accuracy case that fails by chance on some CPUs](decisions/accuracy-case-noise.md)
- [The last checks of 0.6.0](decisions/release-checks.md)
- [The history check of 0.5.0](decisions/history-check.md)
- [A window has one state machine](decisions/window-state-machine.md)
- [Rewriting the manual, and trying it as a new user](decisions/manual.md)

## Prefetch

- [The row store](decisions/row-store.md)
- [The first row store was reverted](decisions/row-store-reverted.md). **Superseded** by [row-store](decisions/row-store.md).
- [No moment needs every client](decisions/offline-clients.md)
- [A client's side of prefetch](decisions/uploaded-rows.md)
- [Faults of the row store](decisions/row-store-faults.md)
- [The row store's speed](decisions/row-store-speed.md)
- [Prefetch with thousands of clients](decisions/prefetch-at-scale.md)
- [A frozen X-ray model](decisions/frozen-xray.md)

## Fleet

- [An extensible client protocol](decisions/extensible-protocol.md)
- [Task delivery and clinic policies](decisions/task-delivery.md)
- [A clinic's hours and storage rule are in the ledger](decisions/clinic-policy-in-the-ledger.md)
- [The run queue, deletion, and evaluation as a run](decisions/run-queue.md)
- [Comparing two runs on the clinics' data](decisions/run-comparison.md)
- [Why `export`, `run compare` and `evaluate` are still slow](decisions/command-times.md)
- [Work on speed that was not released](decisions/unreleased-speed-work.md)
