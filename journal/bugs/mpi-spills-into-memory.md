# Under MPI, `spill="$TMPDIR"` spilled into memory

Kind: promise. State: fixed.

Found by a tester of the connectors.

## How it showed

180 MiB of spill lay in `/dev/shm`, where it counts against the job's memory. Users' functions saw the same `TMPDIR`. 212931b does the same.

## Cause

MPI's launcher is given a temporary folder in memory, and each worker takes over its environment to join the job.

## Fix

A worker puts its own `TMPDIR` and `PWD` back once MPI has started.

## Cost

None.

## Tests

`test_workers_keep_their_own_temporary_folder` in `tests/net/test_mpi_faults.py`.
