import re

import pytest

from gpsl.errors import ConfigurationError
from gpsl.planning.client_table import ClientTable, read_client_table
from gpsl.planning.inputs import load_plan_inputs
from gpsl.simulation.population import build_population
from gpsl.simulation.stalls import build_link_profiles

HEADER = "name;samples;uplink_mbit_s\n"


def write_table(directory, text):
    (path := directory / "clients.csv").write_bytes(text.encode())
    return path


def load_cluster_inputs(directory, table, *overrides):
    (path := directory / "cluster.toml").write_text('[training]\nbatch_size = 8\n[[replicas]]\nhost = "a"\n')
    return load_plan_inputs(path, table and write_table(directory, table), None, list(overrides), None)


@pytest.mark.parametrize(
    "text",
    [
        "name,samples,uplink_mbit_s\nA,12000,1000\nB,300,2.5\n",
        '\ufeffSites\r\n\r\nClinic,Region,Images,Upload (Mbit/s)\r\nA,x,"12,000","1,000"\r\nB,y,300,2.5\r\n',
        f"{HEADER}A;12.000;1.000\n;;\nB;300;2,5\nTotal;12.300;\n",
        f"{HEADER}A;12\N{NARROW NO-BREAK SPACE}000;1 Gbit/s\nB;300.0;2500kbps\n",
        f"{HEADER}A;12000.000;1'000\nB;300.000;2.50 Mbps\n",
        "name,samples,Uplink (kbit/s),Download date\nA,12000,1 Gbit/s,x\nB,300,2500,y\n",
        "name,samples,Upload speed [Mb/s]\nA,12000,1000\nB,300,2.5\n",
        "name,samples,bandwidth Mbps,uplink\nA,12000,7,1000\nB,300,7,2.5\n",
        "name,samples,UPLINK,UPLINK_MBPS\nA,12000,fibre,1000\nB,300,DSL,2.5\n",
        f"{HEADER}A;1.2E+04;1e3\nB;300;2.5\n",
    ],
)
def test_table_is_read_as_people_save_it(tmp_path, text):
    expected = ClientTable(["A", "B"], [12_000, 300], [1000, 2.5], [None, None])
    assert read_client_table(write_table(tmp_path, text)) == expected


@pytest.mark.parametrize(
    ("row", "message"),
    [
        ("A;;10", "line 2: '' is not a sample count"),
        ("A;-5;10", "'-5' is not a sample count"),
        ("A;2.5;10", "'2.5' is not a sample count"),
        ("A;50;1.500", "'1.500' could be 1.5 or 1500"),
        ("A;50;0", "'0' must be a positive number"),
        ("A;50;10 MB/s", "'10 MB/s' must be a positive number"),
        ("A;50;", "no uplink_mbit_s for 'A'"),
    ],
)
def test_invalid_value_is_named(tmp_path, row, message):
    with pytest.raises(ConfigurationError, match=message):
        load_cluster_inputs(tmp_path, HEADER + row)


def test_cluster_file_gets_the_links_of_the_table_and_outages(tmp_path):
    table = "name,samples,upload,download\nA,90,8,80\nB,10,16,\nC,0,,\n"
    workload, names, _ = load_cluster_inputs(
        tmp_path, table, "network.bandwidth_mbit_s=24", "training.epochs=2"
    )
    links = build_link_profiles(workload, build_population(workload.population, 0))
    rates = [(link.bytes_per_s, link.downlink_bytes_per_s) for link in links]
    assert rates == [(1e6, 1e7), (2e6, 2e6), (3e6, 3e6)]
    assert (names, workload.length.total_steps) == (["A", "B", "C"], 25)
    assert max(stall.median_ms for stall in workload.stalls) > 60_000


def test_cluster_file_needs_clients(tmp_path):
    with pytest.raises(ConfigurationError, match="pass --clients FILE"):
        load_cluster_inputs(tmp_path, None)


@pytest.mark.parametrize(("title", "expected"), [("Downlink (kbit/s)", 0.5), ("Download (Mb/s)", 500)])
def test_downlink_has_the_unit_of_its_header(tmp_path, title, expected):
    table = read_client_table(write_table(tmp_path, f"name,samples,{title}\nA,9,500\n"))
    assert table.downlinks_mbit_s == [expected]


@pytest.mark.parametrize("title", ["Download (MB/s)", "download MBps", "Max download Mbps", "uplink kbps"])
def test_ambiguous_bandwidth_column_is_named(tmp_path, title):
    with pytest.raises(ConfigurationError, match=re.escape(title)):
        read_client_table(write_table(tmp_path, f"name,samples,uplink_mbit_s,{title}\nA,9,1,500\n"))
