"""Deliberate defects that the simulation must detect. Each function takes pytest's `monkeypatch`."""

from msgspec.structs import replace

from gpsl.consensus.blobs import store as blob_store
from gpsl.consensus.blobs.pack_pool import PackPool
from gpsl.consensus.log import ReplicatedLog
from gpsl.consensus.log_segments import LogWriter, get_segment_path
from gpsl.consensus.raft.leader import Leader
from gpsl.consensus.raft.node import Raft
from gpsl.consensus.recovery import stored_state
from gpsl.consensus.recovery.fence import Fence
from gpsl.consensus.recovery.poll import Recovery
from gpsl.consensus.replica_set import ReplicaSet
from gpsl.storage import blobs
from gpsl.storage.blobs import get_blob_path


def acknowledge_before_log_fsync(monkeypatch):
    def write_records(self, segment, offset, data):
        path = get_segment_path(segment)
        self._file_system.write(path, offset, [b""])
        self._file_system.sync(path)  # Syncs only the previous batch.
        self._file_system.sync("log")
        self._file_system.write(path, offset, [data])

    monkeypatch.setattr(LogWriter, "_write_records", write_records)


def acknowledge_before_blob_write(monkeypatch):
    monkeypatch.setattr(ReplicatedLog, "_are_blobs_written", lambda self, entry: True)


def skip_blob_directory_fsync(monkeypatch):
    def store_blob(file_system, digest, chunks):
        file_system.delete(get_blob_path(digest))
        file_system.write(get_blob_path(digest), 0, chunks)
        file_system.sync(get_blob_path(digest))

    monkeypatch.setattr(blob_store, "store_blob", store_blob)


def skip_pack_directory_fsync(monkeypatch):
    write_pack = blobs.write_pack
    monkeypatch.setattr(blobs, "write_pack", lambda *arguments: write_pack(*arguments[:-1], previous_bytes=0))


def reuse_packs_after_restart(monkeypatch):
    monkeypatch.setattr(PackPool, "_get_used_numbers", lambda self: set(self.locations.values()))


def discard_records_behind_a_gap(monkeypatch):
    monkeypatch.setattr(stored_state, "_find_gap", lambda *_: None)


def vote_before_recovery(monkeypatch):
    monkeypatch.setattr(Raft, "_can_vote", lambda self: True)
    enter_term = Raft._enter_term

    def enter_term_without_vote(self, term):
        enter_term(self, term)
        self._voted_id = None

    monkeypatch.setattr(Raft, "_enter_term", enter_term_without_vote)


def skip_recovery(monkeypatch):
    monkeypatch.setattr(Recovery, "is_log_recovered", lambda self: True)


def recover_after_one_round(monkeypatch):
    monkeypatch.setattr(Recovery, "_is_round_stable", lambda self, nonces: True)


def recover_from_all_peers_but_one(monkeypatch):
    monkeypatch.setattr(
        Recovery, "_is_round_complete", lambda self: len(self._replies) >= len(self._polled_ids) - 1
    )


def admit_earlier_incarnations(monkeypatch):
    monkeypatch.setattr(
        Raft, "admit_message", lambda self, _, message: self._network.merge_incarnations(message) is not None
    )


def keep_incarnations_in_memory(monkeypatch):
    monkeypatch.setattr(Fence, "_write_incarnations", lambda self: None)
    monkeypatch.setattr(Fence, "is_durable", lambda self, replica_id: True)


def keep_votes_of_earlier_incarnations(monkeypatch):
    monkeypatch.setattr(Raft, "_discard_votes", lambda self, peer_id: None)


def commit_entries_of_earlier_terms(monkeypatch):
    monkeypatch.setattr(Leader, "_commit_index", lambda self, index: self._log.commit_through(index))


def collect_blobs_before_checkpoint(monkeypatch):
    collect_garbage = blob_store.BlobStore.collect_garbage
    monkeypatch.setattr(
        blob_store.BlobStore,
        "collect_garbage",
        lambda self, _, *limits: collect_garbage(self, 2**62, *limits),
    )


def count_learners(monkeypatch):
    def find_quorum_value(self, get_value):
        return sorted(map(get_value, self.addresses))[-1 - len(self.voter_ids) // 2]

    monkeypatch.setattr(ReplicaSet, "find_quorum_value", find_quorum_value)


def skip_joint_consensus(monkeypatch):
    advance_change = ReplicaSet.advance_change

    def skip_joint_phase(self):
        successor = advance_change(self)
        return (
            replace(advance_change(successor), version=successor.version)
            if successor.phase == "joint"
            else successor
        )

    monkeypatch.setattr(ReplicaSet, "advance_change", skip_joint_phase)


def poll_only_the_old_voters(monkeypatch):
    monkeypatch.setattr(ReplicaSet, "get_polled_ids", lambda self: set(self.voter_ids))


def poll_only_the_new_voters(monkeypatch):
    monkeypatch.setattr(ReplicaSet, "get_polled_ids", lambda self: set(self.target_ids))


def poll_the_set_of_the_start(monkeypatch):
    monkeypatch.setattr(Recovery, "_update_polled_ids", lambda self: None)


def forget_replicas_at_restart(monkeypatch):
    monkeypatch.setattr(stored_state, "select_latest_set", lambda first, *_: first)


def confirm_reads_without_a_majority(monkeypatch):
    monkeypatch.setattr(Leader, "take_confirmed_read", lambda self, _: self._reads and self._reads.pop()[0])


def assume_other_holders(monkeypatch):
    monkeypatch.setattr(Leader, "_has_other_holders", lambda *_: True)


def recover_without_blobs(monkeypatch):
    monkeypatch.setattr(Recovery, "is_waiting_for_copies", lambda self: False)
