# What a lost machine must cost, and what it cost beyond that

**Problem.** [On 16 real machines](two-thirds-on-real-machines.md) a loss cost 1.43 times, where 1.25 is wanted at any moment. That allows 32 s of a job of 129.
The replacement took 41 s to draw level, and the store's repair then held up a cycle by 8 s.

## The floors

These are arithmetic, from that entry's machines. A silence is suspected after 2.5 s. A whole shard takes 17 to 22 s to fetch over one link, and all 13 cycles about 45 s to repeat on one machine.
No replacement takes over before the deadline of 15 s. So with *k* ranks on a machine, and as many places for them, a loss costs at least max(15, 2.5 + (20 + 45 × its share of `run`) / *k*) seconds.

| Times the calm job, at best | A quarter | Halfway | At the end of `run` | In the middle of the save |
|---|---|---|---|---|
| One rank, and any number of spares | 1.24 | 1.40 | 1.52 | 1.5 |
| Four ranks, and one spare | The same | | | |
| Two ranks, and two spares | 1.13 | 1.21 | 1.27 | 1.2 |
| **Four ranks, and four spares** | 1.12 | 1.12 | 1.15 | 1.04 to 1.1 |
| Four ranks, and survivors with room | 1.3 | 1.25 | 1.2 | 1.1 |

In the last row four machines have a fifth rank for the rest of the job. At the real size none has the memory for it.
**So one rank to a machine cannot meet the target, whatever is tuned.** A mesh's shape fixes its bits, so Skerry cannot choose another for the user. The manual says what to ask for.

## The rig

Thirteen `skerry node` processes ran in network namespaces, on four cores of a crowded computer. Each link was held to 6 MB/s, so that a machine's 108 MB took as long to cross it as a real shard does.
A machine was destroyed by taking it off the bridge. Nine machines had the ranks. The links are true to scale, but the computing is not, so the rig shows waits and repeated work, and not what takes processor time.
Every run had its calm run's bits.

With four ranks and four spares, a loss halfway cost the deadline and nothing else: 76.9 s against 64.4. Each replacement read at its link's speed.
The 15 s that real replacements took to read 1.4 GiB did not come back here. [Real machines](#real-machines) showed why.

## A loss in the save wrote all of it again

The save took 62.9 s, where a calm one took 20.7. The lost worker had sent some files around a slow disk, and never said so. Those disks then had more files than the driver expected, and counted as lost.
Any file whose other copy was on the lost machine then had none, so the save began again. The driver now lists such a disk, and removes what is over. The save took 41.6 s, of which 15 were the deadline (one run each).
With the later changes to the save it took 39.1 s against 20.6, and the job 1.19 times the calm one, or 1.28 had its other phases been no quicker.
Those two runs logged no failed attempt, but the first could not yet log its cause, which was inferred and then reproduced in a test. It may also explain [the 1.89 on real machines](losses-on-sixteen-machines.md).

## When to repair

The work of a repair is fixed, and a cycle waits for its slowest machine. So pacing by itself only defers the cost. The survivors are idle while a replacement catches up, and that is when to do it.
The repair now begins on suspicion. Its survey waits 8 s for the silent disk, so a shorter pause copies nothing. A longer one that is still a false alarm leaves third copies, until their version goes.
A disk whose machine is needed takes one file at a time, and rests for three times as long. All are needed while the job runs or a replacement loads, and otherwise only the replacements' own.

| Seconds, old and new in turn | After the recovery, at full speed | **From suspicion, yielding** |
|---|---|---|
| One rank and one spare, lost 8 s into a `run` of 18: that `run` | 42.3, 42.4, 44.2 | 38.8, 43.4, 41.4 |
| From the loss until the mesh was back | 21.9, 22.3, 21.4 | 23.0, 24.0, 24.3 |
| Until no chunk was down to one copy | 33.7, 32.0, 33.3 | 22.4, 21.5, 23.3 |
| Four of each, lost 22 s into a `run` of 24: that `run` | 40.1, 38.1 | 41.9, 41.8 |
| Until the mesh was back | 17.1, 16.0 | 18.6, 16.8 |
| Until no chunk was down to one copy | 22.4, 20.7 | 23.3, 24.7 |

**It is not free.** The repair shares the links that bring the replacement its logged messages, and delays it by 1 to 3 s. That was so with four streams for each disk, and it still is with two.
With one spare the job gained about 2 s, which is within the noise, and the sole copies lasted a third less long. With four, the old repair fell after `run`, where a save would have paid for it, so those rows flatter it.
The new one ended later there, since a third of its sources were spares at work. Real machines lose processor time to a repair, which the rig cannot show.

## Real machines

Sixteen two-core Zen 4 machines had the real shard, and one was destroyed halfway. Both runs had the calm run's bits.

| One run each | Calm | With the loss | Times |
|---|---|---|---|
| One rank, and one spare that was a slow machine | 138.7 | 233.5 | 1.68 |
| Four ranks, and four spares | 167.4, in which a straggler was replaced | 223.0 | 1.33, or 1.58 of one rank's calm 141.5 |

The four replacements read for 18 to 23 s, where a straggler's took 6 to 8. Their stacks showed that they were waiting for the lost machine's own disk, for about 10 s.
A search for a file asks six disks, and then waits for those before it asks any more. The lost disk was the sixth. The search now goes on past a disk that is known to be silent.

The next question was what a loss costs after that change, and whether four ranks to a machine cost anything when calm. The rig has no real processors' time, so it took another 16 machines of that kind, with four spares.
The calm run took 171 s, and replaced a straggler on the way. Its answers were checked, and every other run had its bits. Each row is one run, in the order shown, so each met the damage that the earlier ones had left.

| A machine was destroyed | Seconds | Times the calm run | From the loss until the mesh was back | Also |
|---|---|---|---|---|
| Halfway, 86 s in | 260 | **1.52** | 59 | A straggler's replacement had taken the same spares a second earlier |
| 45 s in | 221 | **1.29** | 24 | The load took 25 s, and not 15 |
| 112 s in, after seven cycles | 253 | **1.47** | 42 | The load took 41 s, as ranks were no longer with their chunks |
| In the save | 284 | **1.66** | 102 | The spares were trying a straggler's work, which was given up |

**The target of 1.25 is missed at every moment.** The wait for the lost disk has gone: on idle spares, the replacements read for 5 to 11 s.
But the floors above take the spares to be as quick as any machine, and they are chosen for being the slowest. The four replacements trade halos, so they go at the pace of the worst.
One spare was in all four recoveries, and lost half of its time to its host when it was sampled. A repeated cycle of a quarter of a shard took it 4.3 s, of which it computed for 2.7. The others computed for about 1.1.

Giving that spare's rank to one of the others should halve the replay. It was not built: it needs a spare's speed under load, and the start's short probe may not show what a host takes.

Four ranks to a machine computed for as long as one does, at a median of 50 s. Yet both of their calm runs took 167 to 171 s, where one rank took 139 to 145. Each had a straggler or two, and no pair was run in turn, so **what that arrangement costs when calm is not known.**
After the calm run's save, the mesh took a rank from a machine with 0.63 of the usual speed, in 2 s. That is the only time that shedding has been seen on real machines.

## Other changes

- With one copy on a lost disk, a reader that had found the other slow asked up to four disks that lacked the file, for every piece. It now asks those last. That took about a tenth of the rig's readers' time, and the change was not timed by itself.

## Not built

| Idea | Why |
|---|---|
| Leaving the diagnostics out of a replay | Four cycles took 2.0 to 2.5 s without them and 2.7 to 4.6 with, on a crowded computer. A quarter less would be 3 s with four ranks, and 11 with one, which still misses. They share a compiled stage with the state. And what a replacement sends is the proof that it has repeated its work exactly, and the log for a second loss |
| Suspecting sooner | It came 1.9 to 3.4 s after the loss. At most 1.5 s is to be had, or 1% of the job, and none where the deadline is the floor. Machines that lose half their time to their host would be false alarms |
| Taking over before the deadline | A pause that is shorter than the deadline would then cost a machine. A user can lower `deadline=` |
| Lending survivors the ranks until a sole spare has caught up | They have no room at the real size |
| Fetching logged messages ahead | A real replacement's cores were 95% busy as it was |
