# A machine holds a large replica once

**The problem.** A replica of 64 MiB took 2 GiB on two machines of 16 workers. [Routes](machines-in-routes.md) had a link carry it once for each row of the mesh, and a machine of 128 has two to four rows.

**What was built** (`worker/replicas.py`). The ranks of a machine that are to hold the same box are a team. Its first rank makes a file in memory, which the others open as they do the driver's mailboxes.
All ranks then vote. If one cannot share, or must spill, all gather as before. Otherwise each piece goes to one member, the team meets, and each maps the file privately.
An upload uses the same file. Plans, admission and the count of bytes know nothing of it, so none depends on the seating. The agent, which cannot see shared pages, is told each rank's share.

`benchmarks/replicas.py`, 4x8 on two stand-in machines and six cores. Each is a median of five, from one run of each version.

| Before, and after | 2 MiB | 8 MiB | 64 MiB | Floor |
|---|---|---|---|---|
| Copies in memory | 30, under 1 by this measure | 32, 2.0 | 32, 2.0 | 2 |
| Gather, ms | 38, 22 | 75, 39 | 343, 147 | |
| The first product with it | 11, 12 | 21, 31 | 71, 100 | |
| Writing over it | 9, 29 | 9, 56 | 68, 187 | |
| Upload | 26, 34 | 57, 67 | 217, 368 | |

**Costs.** Shared pages are small ones on a stock kernel, and each rank must map them. So an upload and a first use are slower, and a write now pays for the copy that the gather was spared.
For teams of two a gather on loopback took twice as long (51 and 104 ms). So a team needs four, unless it spares a real link. The vote is a barrier.

**Writes.** The design was to map the file read-only, so that a write would copy it. But the driver counts on a write in place taking no room. Copy-on-write alone is right, but the file
then outlasts its use, and a machine holds one copy more than it was charged for. So before a step that may reuse it, a rank moves into its own memory 2 MiB at a time, and notes in the file
how far it is. The last to pass a stretch frees it. In huge pages and through one buffer, that took the write from 574 ms to 187. The column for 2 MiB is from before that.

**Wrong guesses.** That a donated operand is one that will be written: every last reader is given it, and a product would have copied it for nothing. And that one least size of team would do.
With four, the first step of a gather on 4x4 had teams of two and was not shared, and the link carried everything twice.

**Not shared.** Panels of products, replicas that are loaded or computed from others, and gathers whose source is computed as it is sent. Nor is anything on a mesh of several machines that
recovers by itself, where a rank must be repeatable from the messages that it was sent.
