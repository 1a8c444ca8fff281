"""The leader of a real cluster learns a window's summed gradient, at any magnitude, and no client's own."""

import numpy as np
import pytest

from gpsl.client.connection import protocol
from gpsl.client.passes.engine import ClientEngine
from gpsl.ledger import commands
from gpsl.protocol import client_messages as wire
from gpsl.sampling import iterate_batches
from gpsl.transport.framing import encode_frames
from tests.end_to_end.cluster import BATCH_SIZE
from tests.end_to_end.test_misbehaving_clients import CLIENT, replace_client
from tests.training.reference import assert_weights_close, load_batches, train_unsplit
from tests.training.tasks import CUT, FEATURES, ClientDataset, build_task

SAMPLE_COUNTS = [20, 1, 10, 9, 7, 1]


def can_recover_input(data, dtype, features):
    """One sample's gradient of a first Linear layer's row is its input times the gradient of that bias."""
    values = np.frombuffer(data, dtype)
    with np.errstate(all="ignore"):
        return np.allclose(values[:FEATURES] / values[CUT * FEATURES], features, atol=1e-2)


def test_input_of_a_single_sample_is_not_recoverable_from_the_reply(cluster, monkeypatch):
    gradients, replies, run_backward = [], [], ClientEngine.run_backward
    unmasked_words, encode_gradient = [], protocol.encode_gradient

    def record_gradient(*arguments):
        gradients.append(run_backward(*arguments))
        return gradients[-1]

    def record_words(*arguments):
        words = encode_gradient(*arguments)  # The key holder, which timing selects, adds a mask right after.
        unmasked_words.append(words.copy())
        return words

    def record_reply(_, reply):
        if isinstance(reply, wire.BackwardReply):
            replies.append(bytes(reply.gradient))
        return encode_frames(reply)

    monkeypatch.setattr(ClientEngine, "run_backward", record_gradient)
    monkeypatch.setattr(protocol, "encode_gradient", record_words)
    with replace_client(cluster) as dialer:
        dialer.fault = record_reply
        cluster.train({"sample_counts": SAMPLE_COUNTS}, window_steps=1, pipeline_depth=1)
    (features,) = ClientDataset(CLIENT, 1, None, False, ()).features.numpy()
    assert can_recover_input(gradients[0].numpy(), np.float32, features)
    assert can_recover_input(unmasked_words[-1], np.int64, features)
    assert replies
    for reply in replies:
        assert not any(can_recover_input(reply, dtype, features) for dtype in (np.float32, np.int64))


@pytest.mark.parametrize("loss_scale", [1e-18, 1e18])
def test_synchronous_run_equals_plain_pytorch_at_any_gradient_magnitude(cluster, loss_scale):
    config = {"sample_counts": SAMPLE_COUNTS, "loss_scale": loss_scale, "learning_rate": 0.1 / loss_scale}
    result = cluster.train(config, window_steps=1, pipeline_depth=1)
    assert len(result.list_commands(commands.RescaleGradients)) == 1
    task = build_task(config)
    batches = load_batches(task, iterate_batches(SAMPLE_COUNTS, BATCH_SIZE))
    assert_weights_close(result.weights, train_unsplit(task, batches))
