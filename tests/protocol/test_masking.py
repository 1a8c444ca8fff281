"""Masks from real certificates cancel in the sum of all participants, and in no smaller sum."""

import itertools
import ssl

import numpy as np
import pytest
from msgspec.structs import replace

from gpsl.deployment.certificates import CertificateAuthority
from gpsl.errors import ConfigurationError
from gpsl.protocol.masking import GradientMasker, find_neighbors
from gpsl.transport.key_agreement import KEY_FILE_NAME, KeyAgreement
from gpsl.transport.tls import Credentials

AUTHORITY = CertificateAuthority.generate()


def issue_credentials(directory, role="client", authority=AUTHORITY):
    issued, credentials = authority.issue_certificate(role, "name"), Credentials.from_directory(directory)
    credentials.ca_path.write_bytes(authority.certificate_pem)
    credentials.certificate_path.write_bytes(issued.certificate_pem)
    credentials.key_path.write_bytes(issued.key_pem)
    return credentials


def start_masker(credentials, state_directory, run_id=b"run"):
    """`own_key` includes the certificate, as a gateway relays it."""
    masker = GradientMasker(KeyAgreement(credentials, state_directory))
    masker.begin_run(run_id)
    certificate = ssl.PEM_cert_to_DER_cert(credentials.certificate_path.read_text())
    masker.own_key = replace(masker.own_key, certificate=certificate)
    return masker


def start_maskers(directory, client_count):
    return [start_masker(issue_credentials(directory), directory / str(i)) for i in range(client_count)]


def compute_masks(maskers, word_count=4, context=b"window"):
    masks = np.zeros((len(maskers), word_count), np.uint64)
    for client, words in enumerate(masks):
        keys = [maskers[neighbor].own_key for neighbor in find_neighbors(range(len(maskers)), client)]
        maskers[client].add_masks(words, keys, context)
    return masks


@pytest.mark.parametrize("client_count", [1, 2, 3, 4, 5, 9])
def test_masks_cancel_only_in_the_whole_sum(tmp_path, client_count):
    masks = compute_masks(start_maskers(tmp_path, client_count))
    for size in range(1, client_count + 1):
        for subset in itertools.combinations(masks, size):
            assert set(np.sum(subset, axis=0) == 0) == {size == client_count}


def test_no_mask_word_repeats_across_chunks_or_contexts(tmp_path):
    maskers = start_maskers(tmp_path, 2)
    masks = [compute_masks(maskers, 100_000, context)[0] for context in (b"attempt 1", b"attempt 2")]
    assert len(np.unique(masks)) == 200_000


def test_ring_stays_connected_without_any_three_clients():
    participants = [0, 3, 4, 8, 20, 21, 22, 50, 51, 70, 99]
    for colluders in itertools.combinations(participants, 3):
        others = set(participants) - set(colluders)
        reached = {min(others)}
        for _ in others:
            reached |= {n for client in reached for n in find_neighbors(participants, client)} & others
        assert reached == others


@pytest.mark.parametrize(
    ("role", "authority", "cause"),
    [
        ("replica", AUTHORITY, "expected 'client'"),
        ("client", CertificateAuthority.generate(), "cluster's CA"),
    ],
)
def test_key_that_a_coordinator_could_hold_is_refused(tmp_path, role, authority, cause):
    other = start_masker(issue_credentials(tmp_path, role, authority), tmp_path)
    with pytest.raises(ConfigurationError, match=cause):
        compute_masks([*start_maskers(tmp_path, 1), other])


def test_key_of_another_run_or_under_another_certificate_is_refused(tmp_path):
    first, second = start_maskers(tmp_path, 2)
    earlier_key = start_masker(issue_credentials(tmp_path), tmp_path, b"earlier run").own_key
    for key in (earlier_key, replace(second.own_key, public_key=earlier_key.public_key)):
        with pytest.raises(ConfigurationError, match="not signed by it for this run"):
            first.add_masks(np.zeros(4, np.uint64), [key], b"window")


def test_masks_follow_from_the_state_directory_and_not_from_the_bundle(tmp_path):
    neighbor, original = start_maskers(tmp_path, 2)
    bundle_copy = start_masker(Credentials.from_directory(tmp_path), tmp_path / "other host")
    renewed = start_masker(issue_credentials(tmp_path), tmp_path / "1")
    expected = compute_masks([neighbor, original])
    assert (compute_masks([neighbor, renewed]) == expected).all()
    assert (compute_masks([neighbor, bundle_copy]) != expected).all()


def test_next_run_erases_the_key_and_a_truncated_file_is_replaced(tmp_path):
    credentials, path = issue_credentials(tmp_path), tmp_path / KEY_FILE_NAME
    keys = [start_masker(credentials, tmp_path, run_id).own_key for run_id in (b"run", b"next", b"run")]
    path.write_bytes(path.read_bytes()[:-1])
    keys.append(start_masker(credentials, tmp_path).own_key)
    assert len({key.public_key for key in keys}) == 4
    assert path.stat().st_mode & 0o777 == 0o600
