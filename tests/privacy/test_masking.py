"""Masks from real certificates cancel in the sum of all participants, and in no smaller sum."""

import itertools

import numpy as np
import pytest

from gpsl.deployment.certificates import CertificateAuthority
from gpsl.errors import ConfigurationError
from gpsl.protocol.masking import GradientMasker, find_neighbors
from gpsl.transport.key_agreement import KeyAgreement
from gpsl.transport.tls import Credentials

AUTHORITY = CertificateAuthority.generate()


def issue_keys(directory, role="client", authority=AUTHORITY):
    issued, credentials = authority.issue_certificate(role, "name"), Credentials.from_directory(directory)
    credentials.ca_path.write_bytes(authority.certificate_pem)
    credentials.certificate_path.write_bytes(issued.certificate_pem)
    credentials.key_path.write_bytes(issued.key_pem)
    return KeyAgreement(credentials)


def compute_masks(keys, word_count=4, context=b"window"):
    masks = np.zeros((len(keys), word_count), np.uint64)
    for client, words in enumerate(masks):
        certificates = [keys[neighbor].certificate for neighbor in find_neighbors(range(len(keys)), client)]
        GradientMasker(keys[client].derive_key).add_masks(words, certificates, context)
    return masks


@pytest.mark.parametrize("client_count", [1, 2, 3, 4, 5, 9])
def test_masks_cancel_only_in_the_whole_sum(tmp_path, client_count):
    masks = compute_masks([issue_keys(tmp_path) for _ in range(client_count)])
    for size in range(1, client_count + 1):
        for subset in itertools.combinations(masks, size):
            assert set(np.sum(subset, axis=0) == 0) == {size == client_count}


def test_no_mask_word_repeats_across_chunks_or_contexts(tmp_path):
    keys = [issue_keys(tmp_path) for _ in range(2)]
    masks = [compute_masks(keys, 100_000, context)[0] for context in (b"attempt 1", b"attempt 2")]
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
    with pytest.raises(ConfigurationError, match=cause):
        issue_keys(tmp_path).derive_key(issue_keys(tmp_path, role, authority).certificate)
