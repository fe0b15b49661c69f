"""`skerry node`: the process that keeps one machine in the cluster, and its disk in the store."""
