# Which machine gets which ranks, and where the time goes

**Problem.** The main job took 797 s at 3 TB, and 198 s with the same shard on 16 machines. Nobody had measured why.
[Another entry](earlier-scaling.md#the-same-shard-on-16-and-64-machines) now has each rank's seconds on 16 and 64 machines, beside the floors.
All figures here are single runs on 64 two-core virtual machines, whose traffic goes through tunnels.

## Ranks go where their chunks are

A rank that read its own disk loaded its 5.43 GiB in 8 to 18 s, and one that read another's in 27 to 42. All wait for it.
A mesh is opened before anyone knows what it will load, so the first large `load` starts the idle workers again, if that halves
the ranks that are away from home. That took 2.6 and 3.0 s. A chunk has two homes, so seats are chosen by a bipartite matching: after a
machine was destroyed, a chain of ranks moved along to their second copies, and the slowest load took 16 s.

## The slowest machines are the spares

Each pilot times a fixed piece of arithmetic for 0.15 s. The first version left out machines that were 1.4 times as slow as the
median, and **did harm**: it left out two healthy ones, whose ranks then loaded over the network in 27 and 31 s. Its timings had
a correlation of 0.1 to 0.5 with the seconds that each machine then computed for. With buffers of whole pages it was 0.3 to 0.5, and
the slowest healthy machine seemed 1.5 and 1.7 times as slow in two trials. So the threshold is now 2, and was 1.75 in the later runs here. It is meant for the worst of the nine
machines that were 1.8 to 3.3 times as slow at 3 TB. These clusters had none like them, so **its gain has not been measured**.

## What was tried on the save, and did not pay

The save is two fifths of the job. The median rank writes for 47 s, and the slowest for 63 to 69.

| Change | The slowest rank's seconds | Kept |
|---|---|---|
| None | 63, 69, 64, 67 | |
| Four chunks in hand, not two | 59, for 2% fewer bytes | No |
| The second copy striped over four disks (commit 03e70f8) | 63, 64 | No |

*Wrong guess:* that slow paths made the tail. With bare TCP they do. The slowest machine got 89 MB/s from one peer and 192 from four, and
a machine's rate had a correlation of 0.78 between two trials with the same peer, and of 0.12 with another. But with stripes the
slowest savers were as slow as before, and were mostly machines that also computed slowly. Stripes also leave a rank only one home.

## At 3 TB

The job took 283 s on 512 machines, against 797 before and 156 on 64. The median rank read for 14 s and the slowest for 27.
Moving the ranks took 8 s. The rest is where it was: the median rank waited for 79 s and computed for 42, and the save took
118 s where the slowest bare link would need 89. That run still had the stripes. [The scaling page](../docs/scaling.md#the-main-job-at-3-tb) has it all.

## An idle disk is sent no more than the others

Second copies went to whichever disks held least, so the head's and each spare's were sent two blocks where the others were sent one. A save waits for the busiest link, so they now go
to whichever has been *sent* least. On 16 machines the slowest rank then wrote for 87 s, where the slowest bare link needed 90. The old way was not run on those machines.

## Not built

- **Overlapping the load with the first stage, and the save with the last.** A stage takes about 2 s of 156, which is the most that either could gain.
- **Letting ranks run further ahead.** They already wait only in exchanges. The job has two points a cycle where all must meet: the sum that gives
  the weights, and its own read of the spread. The slowest rank computed for 48 s and still waited for 18, so what is left to hide is
  the halo, 114 MB a cycle, behind the arithmetic. That is a matter for the scheduler.

Both were weighed again on 16 machines with the present scheduler, where the job took 165 s. A cycle took under 5 s, which bounds each overlap at 3%. The rank that
waited least waited for 16 s, so running ahead could gain at most 10%, and some of those seconds are in sums that no rank can pass.
