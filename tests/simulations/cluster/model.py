"""A split model whose values are hashes, so that any wrong, stale, missing or doubled input changes them.

Every value is one that float32 represents exactly, also after a window's gradients are summed. The
state is the client-side weight followed by the server-side weight. A label identifies its sample.
"""

import struct
from random import Random

from gpsl.ledger.layout import Layout, RowType
from gpsl.settings import WindowSchedule

LAYOUT = Layout(RowType("float32", (1,)), RowType("float32", (1,)), "float32")
WRONG_LAYOUT = Layout(RowType("float32", (2,)), LAYOUT.label, "float32")
FINGERPRINT = bytes(32)
_STATE_MODULUS = 16_777_213
_GRADIENT_MODULUS = 65_521
_LABELS_PER_CLIENT = 1000


def encode_values(*values):
    return memoryview(struct.pack(f"<{len(values)}f", *values))


def decode_values(data):
    return struct.unpack(f"<{len(data) // 4}f", data)


def _hash_values(*values):
    """The hash of a tuple of numbers does not depend on PYTHONHASHSEED."""
    return hash(values) % _STATE_MODULUS


def get_label(client, index):
    return client * _LABELS_PER_CLIENT + index


def get_sample(label):
    """Return the client and the sample index."""
    return divmod(int(label), _LABELS_PER_CLIENT)


def get_validation_labels(client):
    return [get_label(client, index) for index in range(client % 4)]


def encode_sample_keys(client, labels):
    """Return no keys for client 2, as if its policy forbade storing its results."""
    return b"" if client == 2 else struct.pack(f"<{len(labels)}Q", *labels)


def build_initial_state(seed):
    return _hash_values(1, seed), _hash_values(2, seed)


def compute_activation(client_weight, window, label, chunk_labels=()):
    """Like random augmentation and rounding, it depends on the samples that are computed together."""
    return _hash_values(3, client_weight, window, label, *chunk_labels)


def compute_uploaded_activation(client_weight, epoch, label):
    return compute_activation(client_weight, -2 - epoch, label)  # The hashes of -1 and -2 are equal.


def step_server(server_weight, step, activations, labels):
    """Return the next server-side weight and the activation gradients."""
    server_weight = _hash_values(4, server_weight, step, *activations, *labels)
    return server_weight, [_hash_values(5, server_weight, row) for row in range(len(labels))]


def compute_gradient(client_weight, labels, activation_gradients):
    """The magnitude varies with the weights, so that the fixed-point unit has to change."""
    rows = zip(labels, activation_gradients, strict=True)
    return (2.0**30 if client_weight % 16 == 0 else 2.0**-20) * sum(
        1 + _hash_values(6, client_weight, *row) % _GRADIENT_MODULUS for row in rows if row[1]
    )


def step_client(client_weight, mean_gradient, step_count, weights_version):
    return _hash_values(7, client_weight, mean_gradient, step_count, weights_version)


def choose_schedule(seed, client_weight, server_weight):
    """Return a random schedule after a third of the windows, in the runs with an odd seed."""
    random = Random(_hash_values(9, client_weight, server_weight))
    if seed % 2 and random.random() < 1 / 3:
        return WindowSchedule(random.randint(1, 4), random.randint(1, 6), random.random() < 0.6, "random")
    return None


def get_verdict_window(training):
    """Return the window whose update decides the run's trial, if it has one."""
    return training.seed % 10


def choose_verdict(training, window, completed_steps):
    """Return what the update of `window` decides in an open trial. None leaves the trial open."""
    if window == get_verdict_window(training):
        return ("failed", "passed", "diverged")[training.seed // 10 % 3]
    # The real trainer also fails a trial that is still open at the end of its planned steps.
    return "failed" if completed_steps == training.max_steps else None


def compute_metric(server_weight, activations, labels):
    return float(_hash_values(8, server_weight, *activations, *labels))
