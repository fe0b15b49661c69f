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
One shell both guarded the launcher and removed its folder, and folders were left in `/dev/shm`;
the sweeper is now a process apart, started with the folder. A failing `mpiexec` often ends before
it has printed why: 23 times in 30 on a busy machine, and never in 30 when held to one core. Simply
running it again was not enough, so a silent one is run again on one core.

## Waiting

Every wait is `Testsome`, with yields for 200 microseconds and then sleeps of a sixteenth of the
time waited. The host counts a runnable process as making progress, so pollers would keep a stuck
mesh alive: they have a state of their own on the board. MPI never reports a cut, so a waiting
worker asks the other machine's kernel, through an empty TCP connection. Sends are synchronous,
since MPI buffers plain ones without limit, except that 15 in 16 short ones go on trust.
MPI moves only while it is called, so a thread keeps calling it for 2 s after a transfer.

## A cut from a rank that computes

With only MPI's links cut, a wait for a computing rank looked sound until that rank ended: about 76 s
in the test, whose rank computes for a minute. It now takes about 21 s.

| Option | Verdict |
|---|---|
| Ask the kernel about MPI's own sockets | A real fabric has none |
| One more rank on each machine, that only answers | It would test other links than the workers use |
| A thread answers calls, and silence is a cut | One long call that holds the GIL would be a false alarm |
| The same, but the thread's turns are counted | Chosen. The driver counts a silence only while both ends take turns |

A call is an empty synchronous send, on a second communicator (`echoes.py`). The thread sleeps on the
process's *processor* clock. The host takes any processor time for work, so a thread that woke by the
time of day would keep a stuck worker alive. Starting 64 ranks on three busy cores took 2.4 and 2.7 s,
against 2.2 and 2.3 s before. It was tried in network namespaces only, over MPI's TCP.

**Left.** A rank that holds the GIL, or waits for a disk, takes no turns, so a cut from it is seen
only afterwards. Each rank reports only its oldest call, so such a peer also hides that rank's others.

## Comparison

`benchmarks/micro/transports.py --stop` runs both in turn, on a 4x8 mesh, with the main job at "medium".
Seconds: the median of three runs, and the range. Both gave the same bits in every run.

**Eight machines** of four cores, with the driver on a ninth. They are virtual, and their network is
tunnelled and uses their own cores, so MPI also ran over TCP. No RDMA fabric was available.

| | TCP | MPI |
|---|---|---|
| Start-up | 1.16 (0.65-1.27) | 2.30 (2.20-2.50) |
| Main job | 5.81 (5.73-6.25) | 7.15 (7.01-7.24) |
| Transposing 2 GiB, the first time | 0.75 (0.75-0.95) | 1.25 (1.22-1.27) |
| And again | 0.76 (0.59-2.58) | 0.95 (0.91-1.00) |
| 1,000 sums, each read | 4.90 (3.68-5.29) | 5.18 (4.79-5.30) |
| 1,000 sums in a chain | 4.16 (3.65-4.44) | 5.59 (5.18-6.05) |
| Error after a worker is killed | 0.04 (0.03-0.05) | 0.06 (0.05-0.10) |
| Error after one is stopped (one run) | 15.8 | 15.4 |
| Recovery | 1.19 (0.91-1.37) | 2.94 (2.51-3.12) |

The sums are timed over 200. We had expected MPI to win the transposition, as its bulk transfers did
on one machine in `earlier-measurements.md`. It did not, though TCP had the single worst run.

**One machine** of 32 cores, running nothing else, on a later commit. Six runs. Here "TCP" copies
directly between processes, and MPI uses shared memory.

| | TCP | MPI |
|---|---|---|
| Start-up | 0.27 (0.24-0.33) | 0.63 (0.57-0.70) |
| Main job | 8.93 (8.09-9.82) | 8.84 (8.08-9.39) |
| Transposing 2 GiB, the first time | 0.27 (0.23-0.70) | 0.18 (0.17-0.21) |
| And again | 0.27 (0.22-0.31) | 0.18 (0.16-0.21) |
| 1,000 sums, each read | 2.51 (2.15-2.89) | 2.48 (2.14-2.72) |
| 1,000 sums in a chain | 1.44 (1.36-1.62) | 1.51 (1.23-1.94) |
| Error after a worker is killed | 0.06 (0.05-0.07) | 0.04 (0.04-0.05) |
| Error after one is stopped (one run) | 16.0 | 15.6 |
| Recovery | 0.40 (0.33-0.44) | 0.70 (0.67-0.76) |

MPI transposes about 1.5 times as fast, but the main job moves too little for that to show.
