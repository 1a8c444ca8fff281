"""Training under all other faults, while an operator keeps changing the replicas through the gateways."""

from gpsl.protocol import operator_messages as api
from tests.simulations.cluster.faults import ClusterFaultInjector
from tests.simulations.cluster.scenario import draw_scenario
from tests.simulations.cluster.simulation import LIVENESS_TIMEOUT, run_scenario
from tests.simulations.consensus.replica_changes import POLL_INTERVAL, ReplicaChanger


class ChangingFaultInjector(ClusterFaultInjector):
    def __init__(self, simulation):
        super().__init__(simulation)
        self._changer = ReplicaChanger(self._cluster, self, self._request_change)
        self._renew_client_bundles()

    def clear_faults(self):
        super().clear_faults()
        self._cluster.wait_until(self._changer.is_finished, LIVENESS_TIMEOUT)
        self._simulation.coverage += self._cluster.checker.count_changes()

    def _request_change(self, addresses):
        self._simulation.operator.send_once(api.ChangeReplicas(addresses))

    def _renew_client_bundles(self):
        """A client that was cut off until all the replicas that it knows were removed needs a new bundle."""
        self._scheduler.schedule(POLL_INTERVAL, self._renew_client_bundles)
        replicas = self._cluster.replicas
        for client in self._simulation.clients:
            if all(map(replicas.is_removed, client.replicas.addresses)):
                self._simulation.coverage["clients that missed a change of all replicas"] += 1
                client.mark_disturbed()
                client.update_replicas(replicas)


def run_change_seed(seed, is_tracing=False):
    return run_scenario(seed, draw_scenario(seed), ChangingFaultInjector, is_tracing)
