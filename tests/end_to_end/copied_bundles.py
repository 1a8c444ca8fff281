"""`gpsl`, whose simulation copies the directory `bundles` beside its output instead of issuing new keys."""

import shutil

from gpsl.cli.main import main
from gpsl.simulation.cluster import LocalCluster


def copy_bundles(cluster, absent_clients):
    shutil.copytree(cluster.directory.root.parent / "bundles", cluster.directory.bundles)


if __name__ == "__main__":
    LocalCluster._provision_bundles = copy_bundles
    main()
