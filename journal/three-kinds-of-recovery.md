# Three kinds of recovery, and what keeps them apart

**Problem.** Any fault threw away every rank's work, and a dead driver lost all since its last save. On 16 machines one loss took the job from 263 s to 496.
A slow machine set the pace of the other fifteen. Several mechanisms are wanted, and they must not have to know of each other.

**Design.** Each works at its own layer, and falls back on the next.

| Mechanism | Layer | Does again | What outlives the fault |
|---|---|---|---|
| A successor | The session. The program sees only a pause | Some ranks' batches | The other ranks, and their logs of what they sent |
| A restart | The supervisor, over the graph | Every rank's lineage | The driver, and its checkpoints |
| `resume=` | Sources on the graph's nodes | The script | The store |

## A successor

- There is one mechanism for a dead worker, a silent machine and a slow one. A successor starts on suspicion, and repeats its rank's batches from their inputs and the logged messages.
  Until it is promoted it sends nothing that is used, and writes to no store and no file of the user's. A false alarm only ends it.
- Only the driver promotes, once the old worker is given up: when it is known dead, at the deadline, or when the successor of a slow one has caught up with it.
  So a slow machine is replaced just when that has been shown to pay.
- Each rank has a generation. A promotion raises it, and peers and disks refuse the older one before anything of the newer is used. A worker that wakes can then change nothing.
- What a successor would have sent must match the checksums of what was received. If it does not, or a log is missing, or a step cannot be repeated, everyone restarts.
- Logs are bounded, and are dropped up to each point from which a rank's values can be had again. A log that cannot be kept costs the successor, and never the job.
- Successors are placed rank by rank. So the ranks of one machine can go to one spare, to several, or to the machines that hold their second copies, where there is memory.

## Resuming

- A value's key is a digest of its step, its arguments and its operands' keys, and of all else that decides its bits: the mesh's shape, the instruction set, versions and options.
  Whatever has no dependable identity gets a random key, so all that follows from it is computed again.
- The script simply runs again. A node whose key has a checkpoint is given that as a source, and the ordinary replay does the rest. Values that were read are kept by key too,
  or every printed line would compute its lineage again.
- Saves and writes are done again, unless the store shows that this very value is already there.
- The name is held by a vote of the store, and a driver that has lost it can commit and delete nothing.

**Rejected.** A recorded script, played back by position: one edit would give wrong values. Snapshots of every rank, sent to a neighbour in the background:
at 5.4 GiB a rank, one costs as much as the save.
