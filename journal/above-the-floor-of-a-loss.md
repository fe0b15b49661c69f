# What a loss costs above its floor

**Problem.** On 16 real machines a loss halfway cost 1.68 times with one rank to a machine, and 1.33 with four ranks and four spares. [The floors](floors-of-a-loss.md) are 1.40 and 1.12.
A wait of 10 s for the lost disk was found and removed. What else is there? **Nothing that was tried here shortened a recovery, and nothing was kept.**

## The time lines

The first column is a straggler's replacement among 486 real machines, and the second is the loss among 16. Both are read from logs with a line a second.
The third is five nodes in network namespaces, with links of 100 MB/s and a ninth of the real shard. The spare's cache of compiled loops was empty.

| Seconds | One rank, real | Four ranks and four spares, real | One rank, local |
|---|---|---|---|
| Until it is suspected | | 2.4 | 2.6, 3.4 |
| Until the new workers run | 0.2 | 1.6, as a trial had the spares | 0.1 |
| Reading the inputs | 13.9, at 420 MB/s | 8 to 12, after the wait of 10 | 4.2, at the link's rate |
| The first two cycles, beyond a later one's time | About 3, of which 1.4 waiting for peers | About 3.5 | 0.6 |
| Each later cycle | 3.2, with no waiting | 2.3, of which the slowest waited 0.6 | 0.7, with no waiting |

So with one rank, about 3 s of 42 are above the floor. With four, the slowest replacement waited for 9 s of its 23 s of replay, while the store's repair ran at full speed.

## What was tried

| Option | Result | |
|---|---|---|
| Lowering a replacement's later stages before its load, so that they compile meanwhile | On two cores the first two cycles took 1.6, 1.5 and 1.8 s against 2.1, 1.7 and 2.4. But the lowering had only moved: the mesh was back after 7.0, 7.0 and 8.2 s against 7.4, 6.5 and 8.0 | Not kept. It also unpickles steps before the batches that may ship their modules |
| No repair at all, as a bound | With four ranks on each of nine machines, and links of 3 MB/s, the mesh was back after 19.3 s against 23.0. The next cycle took 2.2 s against about 4 | One run each |
| Keeping repair off the machines that a replacement has waited for (c14aad7f) | Back after 22.6 s, and the repair took 33.5 s against 28.1. Most of the delay is in the first cycle, before any such machine is known | Reverted. One run each |

## Not built

| Idea | Why |
|---|---|
| Leaving the diagnostics out of a replay | The script has read only one of them. The others are live until the job's end, so the replacement needs its parts of them |
| Calling a replacement's peers while it loads | It would save the 1.4 s above, but first packets are slow only above 256 machines, where it could not be timed |
| Repairing only after the recovery | That was the older design. The cost moves into the job, and the sole copies last longer |

## A disk that stalled

A calm run on 16 machines lost a message log in its ninth cycle, and with it every cheap recovery. The message gave no cause. A pause of 3 s in the cycle before suggests a disk, and the patience was then 3.4 s.
A worker now waits for 10 s in all, and for 2% of its log's age, and shows its agent meanwhile that it is alive. More buffers would have cost memory that no plan counts.
The price is that a disk which has really stopped holds up a calm job for 8 s longer, once in each epoch. The message names the machine, the folder, the cause and the remedy.
