# A fault costs what it broke

**Problem.** At 3 TB one link was silent for 15 s, and all 512 workers dropped their shards and loaded
them again, which took 173 s. The aims: a link that comes back costs no reload, and a machine that is
destroyed halfway costs at most 1.25 times, from start to save.

**The first is met. The second is missed: it costs 1.5 times, by either of the two designs that were built.** The successor has since been deleted,
as it did not beat a restart. What is said of it below is history.

## A silent link

The ranks already stop at their next exchange, and TCP loses no byte. So under `on_failure="recover"` a
worker reports the cut and goes on waiting, and the driver gives the link three more deadlines. Cancelling
the work was rejected without being built: it needs the cut link to finish the collectives that have begun, and
loses every stage that was writing in place. This was tested in network namespaces, and not on real machines.

## A lost machine

| Design | What it does |
|---|---|
| **Restart** (`driver/recovery/replay.py`) | Every worker starts again, [where a copy of its chunks is](seating.md), and all replay the lineage |
| **Successor** (`cluster/mending.py`, `net/message_log.py`) | The survivors wait with their shards. A spare runs the batches again, and is sent the old messages from the survivors' logs |

64 two-core virtual machines, with shards of 5.43 GiB, by `benchmarks/full_size.py`. One run each, and the same bits in all.

| Seconds | Undisturbed | With a machine destroyed halfway | Ratio | Where the extra time went |
|---|---|---|---|---|
| Restart | 167 | 250 | 1.50 | About 16 to notice, and 74 to start, load and replay |
| Successor | 167 | 251 | 1.50 | About 18 to notice and start, 42 to load over the network, and the rest to replay |
| Successor, with second copies striped | 156 | 246 | 1.57 | The same, but 34 to load |

**So the successor did not win at this size.** It replays at one machine's pace, with no waiting for the
slowest. But it must fetch its shard over the network, where a restart moves ranks along so that all read their own disks.
It is still tried first, for two reasons that are expectations and not measurements: a restart's cost grows with the mesh's
tail, and was 173 s for one cycle at 512 machines, while a successor's does not; and a worker that crashed is repeated beside its own disk.
If a run at 512 machines does not bear that out, delete it. The restart stays in any case, for all that a successor cannot repeat.

**At 512 machines** the successor took the job from 283 s to 416, which is 1.47 times, with the same bits. The machine was destroyed
154 s in, during the last cycles, so nearly all of the run was repeated. A restart was not timed there. From the undisturbed run it
would cost about 16 s to notice, 10 to start, and most of the 148 to load and run, against the successor's 133 in all. That is an
estimate, and a narrow margin, so the question stays open.

At 64 machines, 1.25 would leave 42 s. Noticing takes 16 of them, and halfway from start to save is about the eleventh of 13 cycles, whose
arithmetic alone takes about 30. So no design that repeats the work on one machine can meet it. Checkpoints cannot
either, since one takes 67 s. What might is to start the spare on the first suspicion, and to share the replay among
the idle survivors, who have no memory left for it here. The cost of the logs, 1.5 GB a worker, was not measured on its own.

### Where a restart's seconds go

On 16 machines with the present scheduler the job took 165 s, of which the save was 91. So halfway is now in the save. A machine was to be destroyed 82 s in, but
that came late, at 107 s. The job then took 322 s, or **1.95 times**, with the same bits.

| The extra 157 s | Seconds |
|---|---|
| The part of the save that was lost, and the slower second one | 30 and 8 |
| Noticing | 15 |
| Starting the workers again | 1 |
| Loading: 8.5 s for the median rank, but the spare read over the network | 44 |
| Replaying | 54 |
| The first run's being slower this time | 4 |

The aim would leave 41 s, and noticing and replaying alone take 69. So nothing was built. The one part that could be cut without a new design is the spare's load. Ranks move along
to their second copies only if that chain ends at a spare, and here none did; it can also end at the head's disk, or go round in a circle. A save that knew the spares could make
one chain of them all. That would save about 35 s, or 0.2 of the ratio, in such cases.

### What was not obvious

- **A worker can take an error to its grave.** One whose read had failed sends zeros, and only it knows. If its successor's
  read succeeds, the neighbours hold zeros that nobody marks. So each link keeps a checksum of what has arrived,
  and the successor compares it with what it would have sent.
- **A paused worker may wake, and write.** So a successor never finishes a save. It replies with a failure, and the save takes a fresh draft.
- **Steps that are not repeated still send messages,** such as the vote before a file is written. They are logged, since a
  successor may need the newest, and are left out if their batch is one that it repeats.

The chaos campaign seldom reaches a successor, since its meshes call `local_map` as they open. `tests/driver/recovery/test_mending.py` does.

## Checkpoints

A long job checkpoints at Young's interval, the square root of twice the cost times the mean time between faults. Nobody knows that
mean, so it is taken to be an hour. A fixed share of the job's time was rejected: it would checkpoint a small mesh every few seconds.
The main job ends before its first checkpoint is due, so this has been tested only on one computer.
