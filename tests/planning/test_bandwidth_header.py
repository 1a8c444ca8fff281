import pytest

from gpsl.planning.client_table import read_client_table


@pytest.mark.parametrize(("header", "expected"), [("upload_mbit_per_s", 2), ("Upload Gbit per second", 2000)])
def test_unit_may_be_spelled_like_that_of_max_mbit_per_s(tmp_path, header, expected):
    (path := tmp_path / "clinics.csv").write_text(f"name,samples,{header}\nNorth,300,2\n")
    assert read_client_table(path).uplinks_mbit_s == [expected]
