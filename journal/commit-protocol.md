# The commit protocol

**Problem.** A save must be atomic on disks of which any one may be gone, empty or back in time, with
nothing kept in the driver or in Ray, and either disk of two must load alone. Raft and the services
built on it assume that a disk never forgets, and need a majority to read, so none was tried.

**Choice.** Versions are immutable. Each name has one record, and the highest stamp wins.

1. A save reserves its stamp on a majority *before* writing chunks. So a crashed save's record
   cannot beat a later save, and clean-up has one rule: a version below a settled record is garbage.
2. A read hears enough disks to meet two of any write's, or all but one.
3. Abandoning a silent save is a Paxos round just above its stamp, promised by every member. A wrong
   guess about the saver's death then fails that save, and loses nothing.
4. The roster changes by Paxos, an epoch at a time, and accepting a successor freezes a disk's
   records. Without eviction, three disks that lose one could never survive a second loss.
5. At most seven disks vote. Chunks need no vote, as they are immutable and have checksums.

A folder or a bucket is the same protocol with one member.

**The model** (`tests/io/store/model.py`, `make store`) runs the real generators, a message at a time,
with lost messages and one forgetful disk, and tries a load in every state. Its 14 scenarios have
1.48 million states, the largest 503,022. Four deliberate breakages are each caught. It covers two
or three disks, two actors and one name. It does not cover founding a store, or `--forget`.

**What it found in the first version.**
- Reading the highest stamp and reserving the next were two rounds. A disk that was down for the
  first and another that forgot let a later save take a lower stamp. Now reserving reports it.
- A refusal was treated as silence. A stale disk and an evicted one then committed under an old
  roster, while the third said that it had moved on. Now that one answer stops the procedure.
- One empty disk founded a second store while its partner was silent. Now founding needs them all.
- My first fix, to reserve until one's stamp is the highest, let two savers outbid each other for
  ever. It showed as a search that did not end.

Some of those traces had two faults overlapping in one round, which is beyond the promise. The model
now rules that out, and the fixes were kept.

**On real disks,** `tests/io/store/test_crashes.py` keeps only what was synced, before each fsync of a
save. Random shapes on four meshes at once found a bug that no model would: a mesh served only the
stand-in disks that existed when it opened.

**On real machines** (four 2-core VMs and a driver, `benchmarks/cluster/store_faults.py`, 93 MiB a save,
`--repair-after 5`; each fault once, in this order). Every load was right, bit for bit.

| Fault | Then |
|---|---|
| Power cut on all five, dropping unsynced writes, during save 8 of a loop | Loaded 7, the last that returned |
| The same, about a minute after save 9 returned | Loaded 9 |
| The head destroyed, a second or two after save 10 returned | Loaded 10 after 34 s; two copies again by 45 s |
| A second machine destroyed | Loaded 10, in 10 s, and saved 11 on the two that were left |

Not tried there: a cut during a commit, or a machine that returns with an old disk.
