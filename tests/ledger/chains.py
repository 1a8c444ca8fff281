"""Builds the chains that the protocol tests give to clients and gateways."""

import hashlib

from gpsl.ledger.chain import encode_link
from tests.simulations.cluster.transport import MemoryChain

RUN_ID = b"run"


def get_weights(version):
    return memoryview(b"weights %d" % version)


def build_chain(link_count, fork_index=None):
    """The links from `fork_index` on belong to another attempt, and so have other hashes."""
    chain, chain_hash = MemoryChain(), RUN_ID
    for index in range(link_count):
        attempt = int(fork_index is not None and index >= fork_index)
        weights_digest = hashlib.sha256(get_weights(index)).digest()
        link = encode_link(chain_hash, index, attempt, weights_digest, bytes(32))
        chain.write_links(index, link)
        chain_hash = link[-32:]
    return chain
