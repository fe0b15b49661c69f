# An all-to-all goes a few peers at a time, and sends ahead

**Problem.** A transposition of 128 GiB on 512 workers and 64 machines got 54 to 60% of bare TCP's rate.
Every piece was cut into 32 chunks, and each round traded one chunk with all 511 peers. So messages were
16 KiB, and shrank as the mesh grew. A machine's counters showed 37 s of processor time against bare TCP's 13:
7 s in Python, and most of the rest in page faults and system calls.

**A wrong guess.** We had tried 8 rounds rather than 32, seen no gain, and concluded that the messages' size did not matter.
But that also made each round's burst four times as large, and left the page faults as they were.

**What was tried.** Seconds, each on the 128 GiB. The machines differ, so compare only within a cluster.

| Cluster | Design | Skerry | Bare TCP |
|---|---|---|---|
| A | Every peer in every round (263f6c0) | 17.8, 17.2 | 10.6, 9.9 |
| B | Phases: 32 neighbouring peers a round, in messages of 256 KiB; buffers reused (19f57f8) | 15.0, 16.0 | 10.1, 11.4 |
| C | The same | 22.2, 24.2 | Lost to a slip in the script |
| C | And two rounds sent ahead | 16.3 | |
| C | Four rounds ahead | 18.1 | |
| D | **Two rounds ahead (d471f4a)** | 10.9, 11.1, then 12.2, 13.5, 14.0 with every element checked | 10.3, 18.2, 11.0, 17.6, and one that stalled |
| D | And one peer on each machine a round, in messages of 128 KiB | 11.9, 11.6 | |
| D | And 64 neighbouring peers a round, in messages of 128 KiB | 19.0 | |
| D | And a least retransmission time of 20 ms, not 200 | 14.5, 21.6 | |

**Phases alone only moved the bottleneck.** Processor time fell to 20 s a machine, but now all were idle for
over half the time. A round sends 64 MB at four machines at once, some of it is dropped, and each machine counted 300
to 500 retransmission timeouts. That is over one for each worker and round, and a round ends with its last message.

**Sending ahead** hides that. A true sliding window would need an asynchronous transport, and buffers for
several rounds. But the kernel has buffers, and a sender needs no agreement to fill them. So `Transport.offer` writes what
it can of a later message without waiting, and the round that owns the message sends the rest. It cannot deadlock, as
nothing waits for an offer. MPI and links within a machine decline it.

**Why neighbours, and not one peer on each machine,** which was as fast. A source's page can be released only once
all the peers that it serves have been. Neighbouring ranks share pages, so a block of them finishes pages whole. Scattered
ones would hold a quarter of a shard more. `plan/rounds.py` works out how long a stretch one block owns on each side,
and cuts pieces into more slices until the pages at its ends do not matter. Uneven moves keep the old rounds.

**On one computer** (4 GiB on 4x8, rows to columns, 263f6c0 and f853edc in turn, three medians each), a donated source took
0.72 to 0.79 s before and 0.48 to 0.52 s after, and a kept one 0.49 to 0.62 and 0.42 to 0.49. Over four stand-in machines
the ranges overlap, and the worst run was new: 0.97 s against 0.82. Columns to rows there may have lost: 0.61 to 0.71 s kept,
against 0.52 to 0.84. The peak rose from 1.03 shards to 1.07, and to 1.16 for columns to rows, since huge pages are now used.

**Small shards were cut into crumbs.** Past 170 workers the buffers were a sixteenth of a shard, with no floor. So 8 MB on 16x16 went in 45 rounds, and each piece of
128 bytes in 15 messages: 13 to 17 s on four cores, where 8x16 took 0.2. A shard under 1 MiB now goes in one round, which took 0.5 to 0.6 s. A floor of 256 KiB under the buffers
did that too, but quadrupled them for shards of 1 MiB. One of 64 KiB left up to six messages for each piece.

## Among few machines, nothing went ahead

Sixteen real machines transposed 86 GB at 170 MB/s each, where the slowest bare link gave 234. Under 64 ranks a move has no phases, and only phases sent ahead.
So each link stood idle from a round's last byte until that round was unpacked, its pages released, and the next one packed.

To see that on one computer, stand-in machines shared three cores in a network namespace. HTB capped each machine both ways, and each path at 35% of that, or at 50% among four.
The sockets were told apart by `SO_PRIORITY`. The kernel's shaping runs on those same cores, as the real machines' tunnels do. These are MB/s, there and back, on a busy computer.

| Machines, and their cap | Before | Every round goes ahead | And chunks of 1 MiB | Bare TCP |
|---|---|---|---|---|
| 4, at 160 | 130, 135; 136, 140 | 134, 139 | 156, 156 | 158 |
| 8, at 60 | 42, 51; 51, 54 | 55, 55 | 55, 55 | 58, 59 |
| 8, at 40, beside a full CI | 29, 35 | 37, 38 | not run | 39 |
| 16, at 30, with short queues | 22, 24 | 28, 28 | They are that short already | 29 |

- **One `Outbox` for each peer** now serves phases, plain rounds and halos. An offer that the socket cut short is resumed at the next round. Without that, a full socket would lose its lead for good.
- **A socket holds 4 MiB,** so a chunk of 7 MB left no room for the next. Between machines, a pass now cuts a move into chunks of about 1 MiB. Among four, that took the peak from 1.07 shards to 1.01.
- **Short rounds were first put in the plan.** On one machine that made a donated move of 1.8 GB slower, at 0.56 to 0.93 s against 0.46 to 0.69, and it would have changed prices.
- **A wrong guess** was that fresh pages were the cause: clearing them is 19 to 35% of a worker's time. Moving the source's pages to the result with `mremap` was not built, as overlap hides that time wherever a core is free.

**Sixteen real machines then moved 139 and 117 MB/s each,** there and back, where the slowest bare link gave 165 and 164 at the time. That is 0.85 and 0.71 of it, against 0.73 before and a target of 0.9. The peak was 1.01 shards. Each is one run.

A source that is spilled, or computed as it is sent, still goes ahead only in phases.
