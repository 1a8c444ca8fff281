import pytest

from gpsl.consensus.replica_set import ReplicaAddress
from gpsl.deployment.client_names import validate_client_name, validate_client_names
from gpsl.deployment.cluster_file import load_cluster_file, read_client_names
from gpsl.errors import ConfigurationError
from gpsl.settings import ClusterSettings, RunSettings, TrainingSettings


def write_file(directory, text):
    path = directory / "input"
    path.write_bytes(text.encode())
    return path


def test_replica_tables_determine_ports_and_replica_count(tmp_path):
    text = '[task]\ncut = "a"\n[[replicas]]\nhost = "a.example"\n[[replicas]]\nhost = "::1"\npeer_port = 9\n'
    cluster_file = load_cluster_file(write_file(tmp_path, text), ["training.epochs=4"])
    assert cluster_file.replicas == [ReplicaAddress("a.example", 7400, 7401), ReplicaAddress("::1", 7400, 9)]
    expected = RunSettings(
        TrainingSettings(epochs=4),
        ClusterSettings(replicas=2),
        {"cut": "a"},
        has_independent_seeds=True,
        has_stable_split=True,
        has_sample_seeds=True,
    )
    assert cluster_file.get_run_settings() == expected


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("", "lists no replicas"),
        ('[[replica]]\nhost = "a"', "unknown field `replica`"),
        ('[[replicas]]\nhost = "a:7400"', "without scheme or port"),
        ('[[replicas]]\nhost = "a"\nclient_port = 70000', r"replicas\[0\].client_port"),
        ('[[replicas]]\nhost = "a"\n[[replicas]]\nhost = "A"', "port 7400 of host 'a' is used 2 times"),
        ('[cluster]\nreplicas = 3\n[[replicas]]\nhost = "a"', "cluster.replicas is 3, but there are 1"),
    ],
)
def test_invalid_cluster_file_names_the_cause(tmp_path, text, message):
    with pytest.raises(ConfigurationError, match=message):
        load_cluster_file(write_file(tmp_path, text))


@pytest.mark.parametrize(
    "name", ["0", "St. Mary's", "Hôpital Nord (2)", "Smith, Jones & Co.", "東京病院", "अपोलो"]
)
def test_ordinary_client_names_are_unchanged(name):
    assert validate_client_name(name) == name


@pytest.mark.parametrize(
    "name",
    [
        "",
        "<script>",
        "a<b>",
        "../x",
        "..",
        "a/b",
        "a\\b",
        "=1+1",
        "-1",
        "@a",
        "a\nb",
        'a"b',
        "a\u202eb",
        "a" * 201,
    ],
)
def test_unsafe_client_names_are_refused(name):
    with pytest.raises(ConfigurationError, match="client name"):
        validate_client_name(name)


@pytest.mark.parametrize(
    "names", [["North", "NORTH"], ["a's", "a\u2019s"], ["Zu\u0308rich", "Zürich"], ["a b", " a\u00a0 b"]]
)
def test_equivalent_client_names_are_duplicates(names):
    with pytest.raises(ConfigurationError, match="duplicate client name"):
        validate_client_names(names)


@pytest.mark.parametrize(
    "text",
    [
        "name\nNorth\nSt. Mary's\n",
        "Client,Network\nname,type\nNorth,clinic\nSt. Mary's,clinic",
        "Clinics\nCity;Clinic Name\nx;North\ny;St. Mary's",
    ],
)
def test_client_names_come_from_the_name_column(tmp_path, text):
    assert read_client_names(write_file(tmp_path, text)) == ["North", "St. Mary's"]


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("name\nNorth\n\n=1+1\n", r"line 4: client name '=1\+1'"),
        ("name,city\n,Oslo\n", "line 2: client name ''"),
        ("name\nNorth\nnorth\n", "'north' equals 'North'"),
        ("Name,Export\nname,city\nNorth,Oslo\n", "lines 1 and 2 could both be the header"),
        ("name\n", "lists no clients"),
        ("North\nSouth\n", "no header row with the column 'name'"),
    ],
)
def test_invalid_client_list_names_the_cause(tmp_path, text, message):
    with pytest.raises(ConfigurationError, match=message):
        read_client_names(write_file(tmp_path, text))
