"""A simulated cluster that a test drives step by step."""

from gpsl.consensus.messages import VoteRequest
from tests.simulations.consensus.applications import ManualApplication
from tests.simulations.consensus.cluster import SMALL_LIMITS, Cluster


class Scenario(Cluster):
    def __init__(self, replica_count, leader_id=0, build_application=ManualApplication, limits=SMALL_LIMITS):
        super().__init__(0, replica_count, build_application, limits)
        self.candidate_id = None
        self.drop_messages(lambda sender_id, receiver_id, message: False)
        if leader_id is not None:
            self.start()
            self.elect_leader(leader_id)
            self.wait_for_convergence()

    def drop_messages(self, should_drop):
        def accepts_message(sender_id, receiver_id, message):
            if isinstance(message, VoteRequest) and self.candidate_id not in (None, sender_id):
                return False
            return not should_drop(sender_id, receiver_id, message)

        self.network.accepts_message = accepts_message

    def elect_leader(self, replica_id):
        """Drop the other replicas' vote requests until `replica_id` wins. Return before it is ready."""
        self.candidate_id = replica_id
        assert self.scheduler.run_until(lambda: self.get_replica(replica_id).raft.leader, interval=0.001)
        self.candidate_id = None

    def run_for(self, duration):
        self.scheduler.run_for(duration)

    def restart(self, replica_id):
        self.nodes[replica_id].kill(loses_power=True)
        self.nodes[replica_id].start()

    def wipe_and_restart(self, replica_id):
        self.nodes[replica_id].replace_disk()
        self.nodes[replica_id].start()

    def propose(self, replica_id, payload, contents=(), released_blobs=()):
        return self.nodes[replica_id].process.application.propose(payload, contents, released_blobs)

    def commit(self, payload, contents=(), released_blobs=()):
        self.wait_until(self.get_leader)
        replica_id = self.get_leader().replica_id
        digests = self.propose(replica_id, payload, contents, released_blobs)
        self.wait_until(lambda: payload in self.get_payloads(replica_id))
        return digests

    def wait_for_payloads(self, expected_payloads):
        self.network.clear_faults()
        self.start()
        self.wait_for_convergence()
        self.run_for(1)
        assert [self.get_payloads(node.replica_id) for node in self.nodes] == [expected_payloads] * len(
            self.nodes
        )

    def get_replica(self, replica_id):
        return self.nodes[replica_id].process.replica

    def get_status(self, replica_id):
        return self.nodes[replica_id].process.status

    def get_payloads(self, replica_id):
        return self.nodes[replica_id].process.application.payloads
