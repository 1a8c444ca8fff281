"""Task packages: a Task's code and files, which the operator signs and the replicas deliver."""
