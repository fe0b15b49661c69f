# MPI as a second transport

**Problem.** Labs reach their fabrics through MPI, but MPI wants to start the processes, waits by
spinning, has no time limits, and kills survivors. Each of those breaks a promise.

## Starting

| Option | Verdict |
|---|---|
| `mpiexec` starts the workers | They would not be the host's children, so watching, the shared board and forking from one imported process would all need a second form |
| The host acts as MPI's process manager | Small for MPICH's text protocol, but Open MPI 5 speaks only PMIx, and the MPICH wheel did not start 512 ranks in 40 s in our earlier measurements |
| `mpiexec` starts placeholders, and forked workers adopt their environments | Chosen. Hosts, launchers and recovery are shared, and the launcher can kill only placeholders |

Workers arrange this over the authenticated sockets, so neither Ray nor the control tree knows.

**What failed.** Open MPI's launcher refuses to use loopback when any other interface exists, so
stand-in machines cannot each have a daemon; they share one, and use MPI's TCP. Given a range of
ports, the launcher listens on every one of them, which left none for the ranks, who reported only
"Unreachable". It now gets one. A rank that loses a peer may be ended by MPI with exit code 14,
which hid the real cause; under MPI an exit code now ranks below a signal or a cut.

## Waiting

Every wait is `Testsome`, with yields for 200 microseconds and then sleeps of a sixteenth of the
time waited. The host counts a runnable process as making progress, so pollers would keep a stuck
mesh alive: they have a state of their own on the board. MPI never reports a cut, so a waiting
worker asks the other machine's kernel, through an empty TCP connection. Sends are synchronous,
since MPI buffers plain ones without limit, except that 15 in 16 short ones go on trust.
MPI moves only while it is called, so a thread keeps calling it for 2 s after a transfer.

## Comparison

`benchmarks/transports.py` runs both in turn. **It has not yet been run on a quiet machine, or on
real machines,** so there are no timings here. Both gave the same bits for the main job at "tiny".
Across machines, MPI has run only on a Ray cluster of three network namespaces, with a cut and a
recovery. No RDMA fabric was available. `earlier-measurements.md` is from before either was built.
