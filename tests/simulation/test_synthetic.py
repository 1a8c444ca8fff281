import msgspec
import numpy as np
import pytest
import torch

from gpsl.errors import ConfigurationError
from gpsl.model.task import ClientContext
from gpsl.simulation import samples
from gpsl.simulation.baseline import iterate_pooled_batches, train_centralized
from gpsl.simulation.synthetic import SyntheticTask, build_task_config, evaluate_accuracy
from gpsl.simulation.workload import PopulationSettings, Workload


def build_task(sample_counts=(20_000, 0, 300, 500, 700), **options):
    workload = Workload(population=PopulationSettings(sample_counts=list(sample_counts), **options))
    task = SyntheticTask()
    task.config = msgspec.msgpack.decode(msgspec.msgpack.encode(build_task_config(workload)))
    return task


def load_all_samples(dataset):
    return dataset.load_batch(np.arange(len(dataset)))


def test_sample_is_bit_identical_in_every_batch():
    dataset = build_task().load_dataset(ClientContext("0"))
    inputs, labels = load_all_samples(dataset)
    assert (inputs.shape, inputs.dtype, labels.dtype) == ((20_000, 128), torch.float32, torch.int64)
    for size in (0, 1, 2, 7, 37, 400):
        indices = np.random.default_rng(size).integers(len(dataset), size=size)
        batch_inputs, batch_labels = dataset.load_batch(indices.astype(np.uint32))
        assert torch.equal(batch_inputs, inputs[indices]) and torch.equal(batch_labels, labels[indices])
    assert torch.equal(dataset[17][0], inputs[17]) and dataset[17][1] == labels[17]


def test_training_and_validation_samples_are_all_distinct():
    task = build_task()
    contexts = [ClientContext(str(index)) for index in range(5)]
    datasets = [*map(task.load_dataset, contexts), *map(task.load_validation_dataset, contexts)]
    inputs = torch.cat([load_all_samples(dataset)[0] for dataset in datasets])
    assert len({row.tobytes() for row in inputs.numpy()}) == 21_500 + 500


def test_samples_follow_the_specified_distribution():
    task = build_task(dirichlet_alpha=5)
    inputs, labels = (tensor.numpy() for tensor in load_all_samples(task.load_dataset(ClientContext("0"))))
    assert np.bincount(labels, minlength=14) / 20_000 == pytest.approx(
        task.population.label_mixes[0], abs=0.01
    )
    basis = task.generator.signal_basis
    signal = inputs @ basis.T
    assert (signal**2).mean() == pytest.approx(1 + 1.25**2, rel=0.1)
    assert ((inputs - signal @ basis) ** 2).sum(axis=1).mean() == pytest.approx(112 * 2**2, rel=0.01)


@pytest.mark.parametrize("index", [-1, 300])
def test_index_outside_the_dataset_is_refused(index):
    with pytest.raises(IndexError, match="outside 0 to 299"):
        build_task().load_dataset(ClientContext("2"))[index]


def test_unknown_client_and_missing_config_are_refused():
    with pytest.raises(ConfigurationError, match="not 'clinic'"):
        build_task().load_dataset(ClientContext("clinic"))
    task = SyntheticTask()
    task.config = {}
    with pytest.raises(ConfigurationError, match=r"needs \[task.synthetic\]"):
        task.build_server_model()


def test_baseline_uses_each_sample_once_per_epoch():
    task = build_task([200, 0, 100])
    pool = torch.cat([load_all_samples(task.load_dataset(ClientContext(name)))[0] for name in "012"])
    inputs = torch.cat([inputs for inputs, _ in iterate_pooled_batches(task, 40, 15, seed=1)])
    for epoch_inputs in inputs.split(300):
        assert sorted(epoch_inputs.tolist()) == sorted(pool.tolist())
    assert not torch.equal(inputs[:300], inputs[300:])


def test_centralized_training_generalizes():
    task = build_task([50_000], classes=3, dirichlet_alpha=100)
    untrained = evaluate_accuracy(task, *train_centralized(task, 128, 1, seed=1))
    trained = evaluate_accuracy(task, *train_centralized(task, 128, 400, seed=1))
    assert set(trained) == {"accuracy", "small_client_accuracy"}
    assert max(untrained.values()) < 0.6 and min(trained.values()) > 0.75


@pytest.mark.skipif(samples._library is None, reason="the native generator was not built")
@pytest.mark.parametrize("class_count", [1, 2, 14, 100])
def test_native_generator_gives_the_bits_of_numpy(class_count):
    rng = np.random.default_rng(class_count)
    generator = samples.SampleGenerator(rng.dirichlet(np.full(class_count, 0.1), 5), seed=class_count)
    for source in range(5):
        indices = np.concatenate([np.arange(50), rng.integers(2**37, size=3000)])[::2]
        actual = generator.generate_samples(source, indices)
        expected = generator.generate_samples(np.full(len(indices), source), indices)
        assert [array.tobytes() for array in actual] == [array.tobytes() for array in expected]
