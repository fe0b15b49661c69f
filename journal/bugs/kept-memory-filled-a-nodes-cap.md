# The memory that a node kept filled its own cap

Kind: crash. State: fixed.

Found by a model tester, who ran a node under `ulimit -d`. No release had it.

## How it showed

The cap was 1,405 MiB for each process, and four workers had held 600 MiB each. Once their mesh had closed, the node's own data grew from 124 MiB to 1,404. The thread that copies the output of its processes then died of a `MemoryError`.

## Cause

A node keeps as much as all its workers have freed, but `ulimit -d` and `ulimit -v` apply to each process. It took blocks until one was refused, which left it anything from nothing to 64 MiB.

## Fix

It keeps at most half of either cap. With no cap, nothing changes.

## Test

`test_it_leaves_the_node_half_of_a_cap_on_each_process`, in `tests/cluster/test_kept_memory.py`.
