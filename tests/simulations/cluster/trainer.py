"""The trainer's side of `gpsl.replica.messages.trainer_messages`, for the hash model."""

from collections import deque
from random import Random

import numpy as np
from msgspec.structs import replace

from gpsl.errors import GpslError
from gpsl.ledger.commands import ClientMetrics, RecordEvaluation
from gpsl.protocol.fixed_point import GradientRangeError, add_partial_sums, decode_mean_gradient
from gpsl.protocol.masking import remove_sum_mask
from gpsl.replica.messages import trainer_messages as messages
from gpsl.replica.messages.window_buffer import WindowBuffer
from gpsl.schedule.memory import TensorSizes
from gpsl.settings import WindowSchedule
from gpsl.storage.blobs import BlobError, MissingBlobError
from gpsl.transport.shared_buffer import build_blob
from tests.simulations.cluster import model
from tests.simulations.consensus.checker import SafetyViolation

INJECTED_ERROR = "injected trainer failure"
TENSOR_SIZES = TensorSizes(0, 4, 4, 8)


def build_blobs(state):
    return build_blob([state[:4]]), build_blob([state])


def build_parts(state):
    """All states have the first part, and about half of them share the second with their predecessor."""
    return [
        build_blob([b"frozen"]),
        build_blob([b"parity %d" % (sum(bytes(state)) % 2)]),
        build_blob([b"part", state]),
    ]


class HashTrainer:
    def __init__(self, send, has_validation, arena, read_blob):
        self._arena = arena
        self._read_blob = read_blob
        self.fails_next_window = False
        self._send = send
        self._has_validation = has_validation
        self._training_pass = None
        self._trained_windows = deque()

    def handle_request(self, request):
        try:
            self._run_request(request)
        except BlobError as error:
            is_evaluation = isinstance(request, messages.BeginEvaluation)
            self._training_pass = self._training_pass if is_evaluation else None
            request_id = request.evaluation_id if is_evaluation else request.training_pass
            self._send(messages.StateUnreadable(request_id, str(error), error.digest))

    def _read_state(self, digest):
        state = self._read_blob(digest)
        for part in build_parts(state):
            self._read_blob(part.digest)
        return state

    def _run_request(self, request):
        match request:
            case messages.Prepare():
                self._training_pass, self._training = None, request.settings.training
                try:
                    if package := request.settings.package:
                        self._read_blob(package.digest)
                except BlobError as error:
                    self._send(
                        messages.PackageUnreadable(
                            request.run_id, package.digest, isinstance(error, MissingBlobError)
                        )
                    )
                    return
                self._send(
                    messages.Prepared(
                        request.run_id,
                        model.FINGERPRINT,
                        TENSOR_SIZES,
                        self._has_validation,
                        gradient_sizes=(1,),
                    )
                )
            case messages.Initialize():
                self._training_pass = None
                state = model.encode_values(*model.build_initial_state(self._training.seed))
                if request.initial_weights_digest:
                    state = self._read_blob(request.initial_weights_digest)
                schedule = model.choose_schedule(self._training.seed, *model.decode_values(state))
                if request.pipeline.trial:
                    schedule = replace(schedule or self._get_configured_schedule(), awaits_verdict=True)
                self._send(
                    messages.Initialized(
                        request.training_pass, *build_blobs(state), schedule, build_parts(state)
                    )
                )
            case messages.Restore():
                self._training_pass, self._has_trial = request.training_pass, request.plan.pipeline.trial
                self._client_weight, self._server_weight = model.decode_values(
                    state := self._read_state(request.state_digest)
                )
                self._previous_parts = build_parts(state)
                self._trained_windows.clear()
            case messages.PreloadState():
                self._training_pass = None
            case messages.EndTrainingPass():
                self._training_pass = (
                    None if request.training_pass == self._training_pass else self._training_pass
                )
                self._send(messages.TrainingPassEnded(request.training_pass))
            case messages.TrainWindow() | messages.ApplyGradient() if (
                self.fails_next_window and self._training_pass
            ):
                self._send(messages.TrainerFailed(self._training_pass, INJECTED_ERROR))
                self.fails_next_window, self._training_pass = False, None
            case messages.TrainWindow() if request.training_pass == self._training_pass:
                self._train_window(request)
            case messages.ApplyGradient() if request.training_pass == self._training_pass:
                try:
                    self._finish_window(request)
                except GradientRangeError as error:
                    self._send(messages.GradientOutOfRange(request.training_pass, error.exponents))
                    self._training_pass = None
                except GpslError as error:
                    raise SafetyViolation(f"window {request.window}: {error}") from error
            case messages.SaveState() if request.training_pass == self._training_pass:
                state = model.encode_values(self._client_weight, self._server_weight)
                parts = self._build_next_parts(state)
                self._send(messages.StateSaved(request.training_pass, *build_blobs(state), parts))
            case messages.BeginEvaluation():
                state = memoryview(self._read_state(request.state_digest))
                self._evaluated_weight, self._rows, self._keys = model.decode_values(state)[1], {}, {}
                self._send(messages.EvaluationBegun(request.evaluation_id, state[:4]))
            case messages.EvaluateRows():
                if request.is_first:
                    self._rows.pop(request.client, None)
                    self._keys[request.client] = b""
                self._keys[request.client] += request.sample_keys
                activations, labels = self._rows.setdefault(request.client, ([], []))
                activations += model.decode_values(request.activations)
                labels += model.decode_values(request.labels)
                self._send(messages.RowsEvaluated(request.evaluation_id, request.client))
            case messages.FinishEvaluation():
                self._finish_evaluation(request)

    def _get_configured_schedule(self):
        return WindowSchedule(self._training.window_steps, self._training.pipeline_depth)

    def _train_window(self, request):
        buffer = WindowBuffer(self._arena, request.span)
        input_checksum = buffer.compute_input_checksum()
        activations, labels = (
            model.decode_values(rows.tobytes()) for rows in (buffer.activations, buffer.labels)
        )
        batch_size, gradients = self._training.batch_size, []
        starts = range(0, len(labels), batch_size)
        for step, start in enumerate(starts, request.completed_steps):
            rows = slice(start, start + batch_size)
            self._server_weight, step_gradients = model.step_server(
                self._server_weight, step, activations[rows], labels[rows]
            )
            gradients += step_gradients
        if request.is_grouped:
            step_s = Random(self._server_weight).choice([0.0, 0.0, 0.2, 1.0])
            self._send(messages.WindowTrained(request.training_pass, request.window, step_s=step_s))
            return
        self._trained_windows.append((request, self._server_weight, len(starts)))
        if request.trains_client:
            buffer.activation_gradients.view("<f4")[:, 0] = gradients
        checksums = input_checksum, buffer.compute_gradient_checksum(batch_size)
        self._send(messages.WindowTrained(request.training_pass, request.window, *checksums))

    def _finish_window(self, request):
        trained, server_weight, step_count = self._trained_windows.popleft()
        if (window := trained.window) != request.window:
            raise SafetyViolation(f"window {request.window} is updated before window {window}")
        if trained.trains_client:
            sums = WindowBuffer(self._arena, trained.span).gradient_sums[request.sum_indices]
            words = add_partial_sums(sums, request.gradient_format)
            remove_sum_mask(np.frombuffer(words, request.gradient_format.word_dtype), request.sum_key)
            (gradient,) = decode_mean_gradient(words, request.gradient_format).tolist()
            self._client_weight = model.step_client(
                self._client_weight, gradient, step_count, trained.weights_version
            )
        state = model.encode_values(self._client_weight, server_weight)
        schedule = model.choose_schedule(self._training.seed, self._client_weight, server_weight)
        if self._has_trial and window <= model.get_verdict_window(self._training):
            match model.choose_verdict(self._training, window, trained.completed_steps + step_count):
                case None:
                    schedule = schedule and replace(schedule, awaits_verdict=True)
                case "passed":
                    schedule = schedule or self._get_configured_schedule()
                case "failed":
                    schedule = WindowSchedule(1, 1, reason="injected failure of the trial", abandons_run=True)
                case "diverged":
                    self._send(
                        messages.TrainerFailed(self._training_pass, "injected divergence", abandons_run=True)
                    )
                    self._training_pass = None
                    return
        parts = self._build_next_parts(state)
        self._send(messages.EarlyStateParts(request.training_pass, [part for part in parts if part.content]))
        self._send(
            messages.WindowFinished(
                request.training_pass, window, 0.0, *build_blobs(state), schedule, 0.0, parts
            )
        )

    def _build_next_parts(self, state):
        previous_parts, self._previous_parts = self._previous_parts, build_parts(state)
        return [
            part._replace(content=None) if part in previous_parts else part for part in self._previous_parts
        ]

    def _finish_evaluation(self, request):
        clients = [
            ClientMetrics(client, len(rows[0]), {"hash": model.compute_metric(self._evaluated_weight, *rows)})
            for client, rows in sorted(self._rows.items())
            if client not in request.missing_clients
        ]
        sample_count = sum(client.sample_count for client in clients)
        metrics = {"hash": sum(c.sample_count * c.metrics["hash"] for c in clients) / (sample_count or 1)}
        result = RecordEvaluation(request.step, sample_count, metrics, clients, request.missing_clients)
        samples = None
        if request.keeps_samples:
            samples = build_blob([b"%d" % request.step, *(self._keys[c.client] for c in clients)])
            result = replace(result, samples_digest=samples.digest)
        self._send(messages.EvaluationFinished(request.evaluation_id, result, samples))
