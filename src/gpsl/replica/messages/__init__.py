"""The messages between the processes of a replica, and between the coordinators of two replicas."""
