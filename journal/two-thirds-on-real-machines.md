# The main job in two thirds of its time, on real machines

## The first question

A rank of the real size computes for 37 s on a two-core machine, where its two stages alone take 29, and the slowest takes 47.
What else has those cores in each phase: the tunnels, sealing, the kernel's pages, or Python? Loopback has none of a real link's costs, so one computer cannot say.
Nine machines are the fewest on which a rank has four different neighbours, and eight peers for its second copies.

These were Zen 4 machines, at 6ea904f7, on 3x3 with the real shard. The job took 147 s: 3 to start, 21 to load, 82 for `run` and 41 to save. Its answers were not checked in this sitting. The bare links gave 114 to 287 MB/s, with a median of 240.
Two machines were sampled by `perf` throughout. The figures are seconds of their two threads, on a quick one and on the second slowest.

| | Load | `run` | Save |
|---|---|---|---|
| Compiled loops | | **80, 84** | |
| The worker in the kernel, mostly for fresh pages in the load | 7, 15 | 7, 12 | 5, 6 |
| The worker in Python | 2, 4 | 4, 7 | 3, 4 |
| Blosc, copies, checksums and sealing in the worker | 4, 7 | 2, 4 | 9, 10 |
| The disk's server | 1, 2 | 1, 2 | 6, 9 |
| The tunnels | 1, 2 | 5, 9 | 10, 14 |
| Idle | 24, 8 | 55, 27 | 35, 17 |

**The loops are three quarters of `run`'s work, and the slow machine's are hardly slower.** It loses its time in the kernel and the tunnels, where the host is involved. So only faster loops can shorten `run` by much.
In the save, no machine's cores were full, and the slowest link set the pace.

## The second question

The stages are now 1.2 times as fast, and a save does less for each file. Does the whole job gain as much on 16 machines, where the slowest link and the slowest host set the pace, and are its answers right?
What does a machine's loss cost there, with the new failover? Sixteen is the size that the target and the earlier figures have.

These were Zen 4 machines again, on 4x4 with one spare. From eight peers the bare links gave 158 to 361 MB/s, so the slowest needs 37 s for the save's second copies, and the median 23.

| Seconds | Start | Load | `run` | Save | In all |
|---|---|---|---|---|---|
| Calm | 2.4 | 16.8 | 73.4 | 37.3 | **129.8** |
| Calm again | 2.8 | 19.5 | 68.3 | 38.2 | **128.7** |
| A machine destroyed 59 s in | 3.0 | 22.7 | 119.8 | 38.6 | **184.1**, or 1.43 times |

The heat and four patches were within 3.7e-15 of the reference, and all three runs had the same checksums.
**The target of 85 s is missed by half, and a loss misses its 1.25.** The older code was not run on these machines, so nothing here shows a gain. It took 126 and 132 s on Zen 5 machines, which compute faster.

- The save is at its slowest link's floor. Only sending less, or sending before the job ends, could shorten it.
- A cycle takes 4.3 to 6 s. The median rank computed for 51 s, the quickest for 34 and the slowest for 58 to 64, on the same work. So the hosts' other tenants set much of the pace.
- The load takes 17 to 19 s where the bare disks need 2. Its worker uses 12 to 14 s of processor time, which is the next thing to profile.
- The loss cost 55 s. A successor began 2 to 3 s after it and was level 41 s later. The repair of the inputs' 72 copies then held up one cycle by 8 s, which is new: it should yield to the job. The load was 4 s slower before any fault.
