# Arrays between the driver and its own machine's workers

**The problem.** `sk.asarray` and `to_numpy` ran at 150 to 210 MB/s on one busy machine, where a plain copy ran
at 4,000. Every tile was pickled, and went through the agent, by sockets.

| Option | Why not, or why |
|---|---|
| Workers read the driver's memory directly | Yama forbids a child to read its parent. Not built |
| Make the result of `to_numpy` itself shared memory | No copy on the driver, but a replaced worker that wakes late could write to the analyst's array. Not built |
| **A small mailbox of shared memory for each transfer** | One copy on each side, and the workers' are in parallel |

A worker opens the mailbox through `/proc`, and checks its random name before it opens it for writing: the
same path may lead to one of the analyst's files by then. A worker that cannot open it says so, and
the bytes go by the links as before. So nothing has to know which workers are near.

**What failed.** The first version retried by recursion, in a closure. That cycle kept the array that was
being read alive, which a test of the bytes held after a recovery noticed.

**Figures**, for 512 MiB on 2x2 on an AMD EPYC, in MB/s over three rounds: a plain copy 3,350 to 5,800, `asarray` 1,520 to 2,320,
and `to_numpy` 670 to 1,030. The aim was half of a copy, and these are 0.4 and 0.2. The driver and the workers still take turns.

## Not taking turns

There are now two mailboxes, so that the workers use one while up to four of the driver's threads copy to or from the other.
`benchmarks/micro/transfers.py` ran old and new in turn, three times, on a machine with 50 to 60 processes waiting for its 32 cores.
As shares of a plain copy, `asarray` went from 0.27, 0.29 and 0.30 to 0.33, 0.40 and 0.48, and `to_numpy` from 0.12, 0.13 and 0.18
to 0.18, 0.26 and 0.27. **The aim of a half is not shown**, and nothing was measured on an idle machine.

Workers now fill a mailbox through a mapping. [On an idle machine](first-calls-and-single-lines.md#the-targets) both reach the aim.
