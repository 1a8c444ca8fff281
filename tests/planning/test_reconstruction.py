import json
import stat

import numpy as np
import pytest
import torch
from PIL import Image
from torch import nn
from torch.utils.data import TensorDataset

import gpsl
from gpsl.cli.plan import write_picture
from gpsl.cli.plan_report import format_privacy
from gpsl.planning import costs, reconstruction
from gpsl.planning.cuts import list_cuts
from gpsl.planning.plan import PlanRequest, build_plan
from gpsl.simulation.workload_files import load_workload
from tests.cli.harness import run_gpsl


@pytest.fixture(autouse=True)
def reduce_work(monkeypatch):
    monkeypatch.setattr(costs, "MEASUREMENT_S", 0.0)
    monkeypatch.setattr(reconstruction, "MAX_EXAMPLE_COUNT", 512)


class Function(nn.Module):
    def __init__(self, function, *layers):
        super().__init__()
        self.function, self.layers = function, nn.ModuleList(layers)

    def forward(self, inputs):
        return self.function(inputs, *self.layers)


def draw_images(count, size=32):
    """Their amplitude falls with the frequency, as that of a radiograph does."""
    frequencies = torch.hypot(torch.fft.fftfreq(size)[:, None], torch.fft.rfftfreq(size)).clamp(min=1 / size)
    spectra = torch.fft.rfft2(torch.randn(count, 1, size, size)) / frequencies**1.5
    images = torch.fft.irfft2(spectra, (size, size))
    return images / images.std()


def build_convolutions():
    first, second = nn.Conv2d(1, 8, 3, padding=1), nn.Conv2d(8, 8, 3, padding=1)
    return nn.Sequential(first, nn.ReLU(), nn.MaxPool2d(2), second, nn.ReLU(), nn.MaxPool2d(2))


def measure_cut(client_model, inputs, iteration_count=10, dtype="float32", sample_count=None):
    halves = Function(lambda batch, layer: layer(batch), client_model), nn.Identity()
    [cut], _ = list_cuts(*halves, inputs, sample_count or len(inputs), iteration_count, dtype)
    return cut


def prepend_token(maps):
    return nn.functional.pad(maps.flatten(2), (1, 0)).mT


@pytest.mark.parametrize("seed", [1, 2])
@pytest.mark.parametrize(
    "change_layout",
    [torch.clone, nn.Flatten(), prepend_token, lambda maps: maps.permute(0, 2, 3, 1)],
    ids=["maps", "flat", "tokens", "channels_last"],
)
def test_images_are_recovered_from_any_layout_of_the_activations(change_layout, seed):
    torch.manual_seed(seed)
    model = nn.Sequential(build_convolutions(), Function(change_layout))
    images = draw_images(int(torch.randint(4, 17, ())))
    assert measure_cut(model, images, dtype="qint4").recoverable_at_least > 0.8


def measure_quantized_levels(seed):
    torch.manual_seed(seed)
    thresholds = torch.linspace(-2, 2, 8).view(-1, 1, 1)
    signs = 2 * torch.randint(2, (10**6,)) - 1  # Each position's sign is random, and the last channel has it.

    def encode_images(images):
        pooled = nn.functional.avg_pool2d(images, 2)
        levels = torch.cat([(pooled - thresholds).sign(), torch.ones_like(pooled)], 1)
        return levels * signs[(10**4 * pooled).long()]

    return measure_cut(Function(encode_images), draw_images(16, 16), 30).recoverable_at_least


def test_network_recovers_what_no_linear_fit_or_search_does(monkeypatch):
    """The CPU's rounding moves one seed's result by about 0.01, and the seed moves it by 0.04."""
    assert np.mean([measure_quantized_levels(seed) for seed in range(5)]) > 0.72
    monkeypatch.setattr(reconstruction, "NETWORK_STEPS_PER_ITERATION", 0)
    assert measure_quantized_levels(0) < 0.5


def test_integer_images_with_channels_last_are_images():
    torch.manual_seed(0)
    images = (128 + 30 * draw_images(16)).byte().permute(0, 2, 3, 1)
    model = nn.Sequential(Function(lambda batch: batch.permute(0, 3, 1, 2) / 30 - 4), build_convolutions())
    [recovery] = measure_cut(model, images).recoveries
    assert recovery.kind == "image" and recovery.recoverable_at_least > 0.8


@pytest.mark.parametrize("shape", [(1, 16, 16), (40,)])
@pytest.mark.parametrize("dtype", [torch.float32, torch.int64])
@pytest.mark.parametrize("copy_count", [1, 3])
def test_decoder_gets_no_credit_for_memorizing_samples(shape, dtype, copy_count):
    """The activations identify each sample, but are a hash of it."""
    torch.manual_seed(0)
    inputs = torch.randint(50, (64, *shape)).to(dtype).repeat_interleave(copy_count, 0)
    weights, table = torch.randint(10**4, shape), torch.randn(10**4, 1024)
    model = Function(lambda batch: table[(batch.long() * weights).flatten(1).sum(1) % len(table)])
    assert measure_cut(model, inputs, 1).recoverable_at_least < 0.05


def test_reconstruction_recovers_the_share_of_dimensions_that_a_cut_keeps():
    torch.manual_seed(0)
    server_model = nn.Sequential(nn.Linear(800, 100), nn.Identity(), nn.Linear(100, 2))
    cuts, _ = list_cuts(nn.Linear(400, 800), server_model, torch.randn(16, 400), 16, 100)
    assert [(cut.name, cut.is_current, cut.weight_bytes) for cut in cuts] == [
        ("client", True, 4 * 401 * 800),
        ("server.1", False, 4 * (401 * 800 + 801 * 100)),
    ]
    assert [cut.recoverable_at_least for cut in cuts] == pytest.approx([1, 0.25], abs=0.07)


def test_correlated_columns_are_recovered_through_a_narrow_cut():
    torch.manual_seed(0)
    table = torch.randn(200, 5) @ torch.randn(5, 100) * torch.logspace(-2, 2, 100)
    assert measure_cut(nn.Linear(100, 8), table).recoverable_at_least > 0.95


@pytest.mark.parametrize("seed", [1, 2])
@pytest.mark.parametrize(("channel_count", "channel_dimension"), [(1, 1), (3, 1), (3, 3)])
def test_flattened_images_are_tested_as_images(channel_count, channel_dimension, seed):
    torch.manual_seed(seed)
    size = int(torch.randint(16, 33, ()))
    images = draw_images(16, size).repeat(1, channel_count, 1, 1).movedim(1, channel_dimension)
    model = nn.Sequential(nn.Flatten(), nn.Linear(images[0].numel(), 128), nn.ReLU())
    [expected], [actual] = (measure_cut(model, batch, 1).recoveries for batch in (images, images.flatten(1)))
    assert actual.kind == "image"
    assert actual.recoverable_at_least == pytest.approx(expected.recoverable_at_least, abs=0.01)


@pytest.mark.parametrize("change_rows", [torch.clone, lambda rows: rows.cumsum(1)], ids=["table", "signal"])
def test_other_rows_with_a_square_length_are_no_images(change_rows):
    torch.manual_seed(0)
    assert measure_cut(nn.Linear(256, 8), change_rows(torch.randn(16, 256)), 1).recoveries[0].kind == "values"


@pytest.mark.parametrize(("shape", "expected_kind"), [((10,), "values"), ((8, 8), "image")])
def test_integer_measurements_are_recovered(shape, expected_kind):
    torch.manual_seed(0)
    inputs = torch.randint(10**4, (40, *shape))
    model = Function(lambda batch, layer: layer(batch.flatten(1) / 10**4), nn.Linear(inputs[0].numel(), 128))
    [recovery] = measure_cut(model, inputs, 1).recoveries
    assert recovery.kind == expected_kind and recovery.recoverable_at_least > 0.95


def test_later_cut_does_not_lower_the_result_of_any_input():
    """Only the later cut has `inputs[0]` in a linear form, and only the current one has `inputs[1]`."""
    torch.manual_seed(0)
    client_model = Function(lambda batch: torch.cat([batch[0] ** 9, batch[1].sign()], 1).detach())
    server_model = nn.Sequential(
        Function(lambda rows: rows[:, :1] ** (1 / 9)), nn.Linear(1, 4), nn.Linear(4, 2)
    )
    inputs = torch.rand(256, 1) ** 0.5, torch.rand(256, 8) - 0.5
    cuts, results = list_cuts(client_model, server_model, inputs, 256, 1)
    assert [r.recoverable_at_least for r in cuts[0].recoveries] == pytest.approx([1, 0.75], abs=0.05)
    assert [result.recovery for result in results] == cuts[0].recoveries


def test_signal_is_recovered():
    torch.manual_seed(0)
    model = nn.Sequential(nn.Conv1d(3, 32, 4, 4), Function(torch.sign))
    [recovery] = measure_cut(model, torch.randn(16, 3, 1000)).recoveries
    assert recovery.kind == "values" and recovery.recoverable_at_least > 0.7


def test_tokens_are_recovered_behind_a_transformer_layer():
    torch.manual_seed(0)
    positions = torch.randn(24, 32)

    def encode_text(batch, embedding, layer):
        return layer(embedding(batch["ids"]) + positions, src_key_padding_mask=batch["is_padding"])

    model = Function(
        encode_text, nn.Embedding(2000, 32), nn.TransformerEncoderLayer(32, 2, 64, batch_first=True)
    )
    is_padding = torch.arange(24) >= torch.randint(8, 25, (16, 1))
    inputs = {
        "ids": torch.randint(2000, (16, 24)) * ~is_padding,
        "is_padding": is_padding,
        "text": ["a"] * 16,
    }
    recoveries = {r.input_name: r for r in measure_cut(model, inputs, sample_count=16).recoveries}
    assert recoveries["['ids']"].kind == "tokens" and recoveries["['ids']"].recoverable_at_least > 0.9


def test_categories_with_separate_vocabularies_are_recovered():
    torch.manual_seed(0)
    sizes = 2, 5, 30
    model = Function(
        lambda batch, *tables: torch.cat([table(ids) for table, ids in zip(tables, batch.T, strict=True)], 1),
        *(nn.Embedding(size, 4) for size in sizes),
    )
    inputs = torch.stack([torch.randint(size, (40,)) for size in sizes], 1)
    assert measure_cut(model, inputs).recoverable_at_least > 0.95


def test_packed_inputs_are_not_tested():
    model = Function(lambda batch, layer: layer(*batch), nn.EmbeddingBag(50, 8))
    cut = measure_cut(model, (torch.arange(40), 5 * torch.arange(8)), sample_count=8)
    assert (cut.activation_shape, cut.recoverable_at_least) == ((8,), None)


def test_cuts_include_the_hooks_of_sequential_halves():
    halves = nn.Sequential(nn.Linear(4, 6), nn.Linear(6, 8)), nn.Sequential(nn.Linear(10, 3), nn.Linear(3, 2))
    for half in halves:
        half.register_forward_pre_hook(lambda _, arguments: arguments[0].repeat(1, 2))
    halves[0].register_forward_hook(lambda _, arguments, outputs: outputs[:, :5])
    cuts, _ = list_cuts(*halves, torch.randn(4, 2), 4, 0)
    assert [cut.activation_shape for cut in cuts] == [(6,), (5,), (3,)]


def test_reconstruction_starts_from_the_quantized_activations():
    torch.manual_seed(0)
    model, inputs = nn.Linear(64, 64, bias=False), torch.randn(16, 64)
    model.weight.data = torch.diag(torch.tensor([100.0, 1, 1, 1]).repeat(16))
    exact, quantized = (measure_cut(model, inputs, 100, dtype) for dtype in ("float32", "qint4"))
    assert quantized.recoverable_at_least < 0.5 < 0.9 < exact.recoverable_at_least


class ImageTask(gpsl.Task):
    def build_client_model(self):
        return Function(lambda batch, layers: layers(batch), build_convolutions())

    def build_server_model(self):
        return nn.Sequential(nn.Conv2d(8, 1, 8), nn.Flatten(), nn.Linear(1, 2))

    def build_optimizer(self, parameters):
        return torch.optim.Adam(parameters)

    def compute_loss(self, outputs, labels):
        return nn.functional.cross_entropy(outputs, labels)

    def load_dataset(self, client):
        return TensorDataset(draw_images(client.sample_count), torch.arange(client.sample_count) % 2)


def write_workload(directory, sample_counts):
    training = f'[training]\ntask = "{__name__}:ImageTask"\nbatch_size = 2\nactivation_dtype = "qint4"\n'
    (directory / "workload.toml").write_text(f"{training}[population]\nsample_counts = {sample_counts}\n")
    return directory / "workload.toml"


@pytest.mark.parametrize(
    ("sample_counts", "iteration_count", "expected_texts"),
    [
        ([3, 3], 5, ["up to 100% (not tested)", "needs 4 readable samples of one client, and found 3"]),
        ([40], 0, ["up to 100% (not tested)", "--iterations is 0. Assume that it is exact"]),
        ([3, 40], 5, ["% to 100%", "up to 100% (inconclusive test", "from 32 images", "8 other images"]),
    ],
)
def test_no_result_reads_as_an_assurance(tmp_path, sample_counts, iteration_count, expected_texts):
    workload = load_workload(write_workload(tmp_path, sample_counts), [], [])
    plan = build_plan(PlanRequest(workload, [], "cpu", 1e4, None, ["a", "b"], iteration_count, False))
    text = " ".join(format_privacy(plan))
    for expected in (*expected_texts, "They are not anonymous", "no evidence of protection"):
        assert expected in text


def test_plan_writes_a_private_picture_of_originals_above_reconstructions(tmp_path):
    arguments = write_workload(tmp_path, [16]), "--no-calibration", "--iterations", "5", "--json"
    plan = json.loads(run_gpsl("plan", *arguments, "--picture-dir", tmp_path).stdout)
    [path] = tmp_path.glob("*.png")
    assert plan["picture"] == str(path) and stat.S_IMODE(path.stat().st_mode) == 0o600
    assert plan["cuts"][0]["recoverable_at_least"] > 0.7 and plan["cuts"][1]["recoverable_at_most"] == 1
    assert "not anonymous" in plan["privacy_statement"][0]
    tiles = np.asarray(Image.open(path).convert("L"), float).reshape(2, 132, 4, 132)[:, 2:-2, :, 2:-2]
    assert 0.8 < np.corrcoef(tiles.reshape(2, -1))[0, 1] < 0.9999


def test_picture_replaces_no_file_and_its_failure_is_a_warning(tmp_path, capsys):
    paths = [write_picture(tmp_path, content) for content in (b"first", b"second")]
    assert [path.read_bytes() for path in paths] == [b"first", b"second"]
    assert write_picture(tmp_path / "absent", b"third") is None
    assert "cannot write the picture" in capsys.readouterr().err
