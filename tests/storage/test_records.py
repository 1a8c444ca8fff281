from hypothesis import given, settings
from hypothesis import strategies as st

from gpsl.storage.records import encode_record, iterate_records


@settings(derandomize=True, max_examples=40, deadline=None, database=None)
@given(st.lists(st.binary(max_size=12), max_size=5))
def test_a_cut_or_a_changed_byte_ends_the_records_before_it(payloads):
    records = [encode_record(payload) for payload in payloads]
    buffer = b"".join(records)
    assert list(iterate_records(buffer + bytes(100))) == payloads
    record_numbers = [number for number, record in enumerate(records) for _ in record]
    for offset, number in enumerate(record_numbers):
        changed = buffer[:offset] + bytes([buffer[offset] ^ 1]) + buffer[offset + 1 :]
        assert list(iterate_records(buffer[:offset])) == payloads[:number]
        assert list(iterate_records(changed)) == payloads[:number]
