# Going around a slow or full disk

**Problem.** Each block had two fixed homes, so a save went at the pace of the worst disk and failed
if any was full. On eight machines, one disk at 15 MiB/s made a job of 27 s take 219. Second copies
followed a formula that, with one worker on each of 512 machines, chose only the odd-numbered disks.

**Options.** Only the last was built, so the others have no figures.

- Time each disk before a save. A disk that is slow only under load, or that slows halfway, is missed.
- Let the driver move blocks. It needs a round trip for each decision, and a lazy load has no driver.
- Hedge each chunk, on the worker. A request that takes three times what other disks take goes to
  the next disk too, and the laggard is asked last for a while. A worker's own disk is left out of
  that yardstick, or behind a slow link every other disk would seem slow and the traffic would double.

A chunk that moves goes down a ranking of the disks by a hash of its name. Readers and repair use the
same ranking, so the manifest does not grow and old stores need no change. A worker leaves at most two
overdue requests running, which bounds the memory and the wasted writes.

**Measured** on eight 4-core VMs and a driver, as 4x8: the main job with an 8.5 GB ensemble, from
start to save, with cold caches. The runs alternated, and the struck machine differed each time.
These machines' network is tunnelled, and their processors differ. It was before stages.

| One machine has | Total, s | Load | Save | Against the undisturbed median |
|---|---|---|---|---|
| Nothing wrong | 40.0, 39.8, 37.2, 36.1 | 1.4 to 2.2 | 9.5 to 12.3 | 38.5 s |
| A disk at 15 MiB/s | 45.6, 45.0, 50.9 | 6.8 to 12.0 | 12.2 to 15.6 | 1.17 to 1.32 |
| A disk at 200 MiB/s, a tenth of the others' | 39.3 | 5.2 | 9.6 | 1.02 |
| A full disk | 35.4, 37.6, 36.8 | 1.5 to 1.8 | 9.4 to 10.6 | 0.92 to 0.98 |
| A link at 100 Mbit/s (load and save alone) | 97.0, 97.4 | 2.0, 1.9 | 92.5, 92.7 | |

Every chunk had two copies after each run, and the results' checksums were the same in all. Behind the
slow link, one copy of its workers' 1.06 GB must leave, which takes 85 s by itself.

**What is weak.** The slow disk costs 5 to 10 s in the load and up to 5 in the save, probably because
every worker must find it out for itself, and what they have already asked of it must drain. That cost will
not shrink with the job, so a much faster job will miss 1.5 times. Hedging also moves chunks among healthy
machines: with equal shares planned, they ended with 407 to 582 chunks each, and the head always had fewest.

Repair gives way by a rule that was tested but not timed: while any machine is busy, it takes an eighth as many
chunks at once and rests half the time.

## The uneven spread

A worker writes only to its own disk and to one other, and its own was no yardstick. So it had none, and any write of
over 0.15 s was hedged, after which that disk was avoided. Now its own disk will do if there is no other, and a disk
may fall behind by a second in all before anything moves. Reads are still hedged at once, as that leaves no trace.

A first save of 512 chunks to eight stand-in disks, three times each way in turn. The computer had about 30 processes
waiting for its 32 cores, which supplied the hiccups, so the times say little. It has not been run on real machines.

| | Chunks moved, before | After | Copies on a disk, before | After |
|---|---|---|---|---|
| 16 workers | 128, 121, 118 | 0, 0, 0 | 117 to 142 | 128 |
| 32 workers | 90, 170, 158 | 33, 0, 0 | 114 to 148 | 108 to 136, then 128 twice |
| 8 workers, and a ninth disk that is stopped 95% of the time | 128, 128, 128, in 4.3 to 4.9 s | 64, 128, 64, in 4.2 to 4.7 s | | |
