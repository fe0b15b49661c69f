# A large store stays quick

Figures are from four cores of a machine whose load was 30 to 150, so trust the ratios. Most are scenarios of `benchmarks/cluster/hard_faults.py`.

| The final code: one run each, on three cores | Figure | Target |
|---|---|---|
| `many_disks` | 0.93: 0.17 s on 32 disks, where the study had 1.7 | 1.5 |
| `one_disk_hangs` | 1.62: 0.48 s, where it had 9 | 3 |
| `many_names` | 0.94 | 1.25 |
| `repair_after_lost_disk` | 0.84, where it had 1.7 | 1 |
| `repair_in_rolling_reboot` | 1.69, but again with two copies too many. Their cause was not found | 2 |
| `rack_lost_saves`; `rack_lost_voters` | 0; 0.70 | 0; 3 |
| `save_after_many_scalars` | **4.03**: 0.7 s against 0.18 | 3 |

A profile of that last save took 0.35 s: 0.13 to copy the 2,000 scalars to the driver, 0.08 to walk the lineage three times, and 0.09 for the save itself. The next three saves took 0.11 to 0.17 s.

## Asking fewer disks

A tiny save and load is about five operations. Each made a new link to every disk, and asked each for its list and its seat. A save also asked each for its room and all its versions.

**Links** now belong to the store, and outlast an operation.

**A driver remembers its last survey** for five minutes. A small save or a load asks the voters, and goes on only if their seats are just as they were. A seat carries a digest of its server's list, so an added machine shows there.
Any difference or refusal brings back the whole survey. To the protocol, a disk that is not asked is only away, and a model checks that the voters alone never show a roster that has been replaced, though one goes back in time.
A disk that is to be written to, or cleared, first shows its seat, since it may have been exchanged for another store's. A stranger that nothing uses goes unnoticed for up to those five minutes.
The version that a save replaces is sought on the disks that its manifest names, and repair removes any stray.

Putting small saves on the voters alone would have been simpler, but would fill seven disks and ignore the groups.

**A straggler is left behind** once enough voters have answered, and nobody has for 0.1 s, or for as long as the others took.
Only stores of six or more servers do this, as smaller ones have no slack. Repair and `verify` never do, or a slow disk would lose its vote.
Only the rounds that begin an operation hurry. A voter that hangs later still costs 8 s once, and one whose drive hangs behind a live server 15 s.

The first form (8ba7176e) took a late disk for a silent one. A reading found four costs of that, on a network that can delay a first packet by seconds:

| It did | Now |
|---|---|
| A large save left out a disk that was 2 s late, so its worker sent both copies away | It waits the full 8 s |
| A load told its workers to avoid any disk that was 0.1 s late, yet knew nothing of a hung one with no vote | Only a real timeout makes a disk absent, and a large load asks them all |
| A late voter could not be called back after 15 s, so one real loss could then fail the save | The first refusal ends the hurry |
| A distant driver would leave behind every disk that it had not greeted, two at a time | Each such round makes it four times as patient |

## Listing

Each name took about ten rounds. Now a request carries up to 2,000 reads, and a disk checks the way to its root once for each request. Names whose voters all agree are judged together, and any other still gets the careful look.
The first form also gave a quick verdict on names whose voters disagreed. Four tests showed that this hid the error "may be an earlier save's".

10,000 names on four disks took 4.1, 4.0 and 4.6 s, and 3.8 with a disk lost. The study before this had 478 s on a busier machine. Half of the time is the command's own Python.

## Repair

It makes all missing copies of a batch of versions together, and reads the rest only afterwards. Each disk has its own grace. One that is within it is taken to have the files that were meant for it, so a rolling reboot does not stop repair.
The first form excused only the disks that were away as a pass began, and the scenario ended with two copies too many.

With 10,000 tiny saves that had each lost a copy, `repair` took 134 s, the reading of every copy included. That was before servers kept their links to one another. It was not profiled.

## 24 TB on 4,096 workers

The second format had already made it fit. `benchmarks/micro/large_store.py driver` gives 163,840 files, and 3.7 MB of manifest against a limit of 32 MiB.
The driver takes 2.4 processor seconds to choose homes, and 0.45 for the rest, where the study had 38. Sending the orders is not in that, and each worker is still sent every file's homes.

## Saves of 8 MB a worker

[They had become slower](lean-store.md), as one file is one stream. Separate runs of 1df7273 and this version differed by less than their noise, so four forms took turns in one process. Medians of 25, in ms:

| | One file | Two files | One, not compressed | Two, not compressed |
|---|---|---|---|---|
| Two workers, a folder | 79 | 70 | 74 | 71 |
| Four workers, a folder | 78 | 74 | 80 | 77 |
| Two stand-in machines | 113 | 107 | 105 | 108 |

So a shard of 6 MiB or more has two files, and is still compressed. The reported gap, of 118 against 80, was not reproduced.

## Not done

A new or emptied voter still syncs each record singly, while saves wait.
