"""Chains in memory, for the clients and gateways of protocol tests and simulations."""

import hashlib

from gpsl.client.connection.chain import HISTORY_NAME
from gpsl.ledger.chain import LINK_BYTES, ChainPrefix, encode_link

RUN_ID = b"run"


class MemoryChain:
    """Implements `gpsl.ledger.chain.ChainStore`."""

    def __init__(self, check_writable=lambda: None):
        self.prefix, self.content = ChainPrefix(), bytearray()
        self._check_writable = check_writable

    def read_links(self, first_index, link_count):
        return bytes(self.content[self._get_offset(first_index) : self._get_offset(first_index + link_count)])

    def write_links(self, first_index, links):
        assert first_index <= self.get_link_count(), f"link {first_index} is written after a gap"
        self._check_writable()
        offset = self._get_offset(first_index)
        self.content[offset : offset + len(links)] = links

    def get_link_count(self):
        return self.prefix.link_count + len(self.content) // LINK_BYTES

    def truncate_randomly(self, random):
        del self.content[random.randint(0, len(self.content) // LINK_BYTES) * LINK_BYTES :]

    def _get_offset(self, index):
        assert index >= self.prefix.link_count, f"link {index} is discarded"
        return (index - self.prefix.link_count) * LINK_BYTES


class MemorySegments:
    """Implements `gpsl.client.connection.chain.SegmentStorage`."""

    def __init__(self, check_writable=lambda: None, **segments):
        self.segments = segments
        self._check_writable = check_writable

    def open_segment(self, name):
        return self.segments.get(name)

    def replace_segment(self, name, prefix, links):
        if name == HISTORY_NAME:
            assert prefix.link_count <= self.get_link_count(), "P3: the history skips links"
        segment = MemoryChain(self._check_writable)
        segment.prefix = prefix
        segment.write_links(prefix.link_count, links)
        self.segments[name] = segment
        return segment

    def delete_segment(self, name):
        self.segments.pop(name, None)

    def get_link_count(self):
        """Return that of the history."""
        return self.segments.get(HISTORY_NAME, MemoryChain()).get_link_count()

    def truncate_randomly(self, random):
        for segment in self.segments.values():
            segment.truncate_randomly(random)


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
