# 1,024 workers on one computer, and 4,096 on 32 machines

## 1,024, on six cores

`benchmarks/cluster/scale_mesh.py --machines 8 --each 128` opens 32x32 on eight stand-in machines. So 128 workers had three quarters of a core. There was no false alarm.
The job and the transpositions had a mesh each, for want of memory.

| | Seconds | A worker afterwards: private MiB | Threads | Descriptors, median and most |
|---|---|---|---|---|
| Start | 3.9, 4.1, 2.4 | | | |
| A sum and a read | 0.10 to 0.12 | 15 | 2 | 28, 89 |
| The small main job, within 6.2e-15 of NumPy | 78 | | | |
| Saving its results, which were then loaded and checked | 3.1 | 32 | 2 | 76, 153 |
| Transposing 32 MiB, and again | 6.8, 2.7 | 19 | 2 | 89, 89 |
| Transposing 4 GiB, and again | 31, 33 | 26 | 2 | 89, 89 |
| A worker is killed: the driver's error, and the last worker's end | 1.1, 3.3 | | | |
| A worker is paused | 15.8, 17.1 | | | |

Two real `skerry node` daemons on loopback, each with `--cores 8`, gave a mesh with `workers_per_core=16` its 128 workers apiece. All of the script passed there, with the medium job.

## The question for real machines

Do 4,096 workers, 128 on each machine, start, get the main job right, transpose, save and load, and all end within 30 s of a fault, with no false alarm?
One computer cannot say. They need 130 GiB or more before any array, and loopback has neither a link that 128 workers share, nor 32 disks that are each called by hundreds of them.
32 machines of eight cores are the fewest that hold them.

## The answer

Yes. One sitting, at cb7ee8f1, on 32 virtual machines of eight cores, with the head and the driver on another:

    python benchmarks/cluster/scale_mesh.py --cluster HEAD --machines 32 --each 128 --workers-per-core 16 --job medium --transpose 64x64x64x64 64x64x512x1024 --signals KILL STOP

| | Seconds | A worker afterwards: private MiB | Descriptors, median and most |
|---|---|---|---|
| Start | 7.2, and later 4.5 | | |
| A sum and a read: median, and worst | 0.12, 0.87 | 18 | 29, 168 |
| The medium job, right to 2.1e-14: load, run, save | 2.2, 62, 6.2 | 51 | 117, 209 |
| Transposing 128 MiB, and again | 6.6, 2.2 | 68 | 164, 209 |
| Transposing 16 GiB, and again | 44, 36 | 75 | 164, 209 |
| A worker is killed: the driver's error, and the last worker's end | 0.6, 2.8 | | |
| A worker is paused | 15.9, 16.5 | | |

There was no false alarm. It is sound, but slow. [Workers' fixed costs](fixed-costs-of-a-worker.md) explain about 13 s of the run's 62. The rest was not traced. Our guess is some 300 dependent rounds at the 0.12 s that a sum takes there.

## The transposition goes in two legs

The large one used 15 MB/s of links that give 300, and held 2.3 to 3.4 shards of 4 MiB. It was forwarded in 32 rounds, each of three transfers with 63 peers. And each worker listed, cut and placed 8,192 pieces of 1 KiB, whose lists outweigh them.

Such a move now goes by way of the layout in which only the later mesh axes have moved. That is two ordinary exchanges of 64 pieces, and 0.8% more bytes than forwarding sent. It is a route of `plan.bundles`, so no plan and no bit changes.
On 24x24 with six cores, 1.3 GB took 20.6 and 19.5 s before, and 3.1 and 1.6 after. It has not run on real machines.

[We had ruled this out](machines-in-routes.md), since the stop is a whole shard. But it is released as it is sent. On 6x6, with shards of 1 to 16 MiB, workers added at most 1.2 MiB more than the bound's 1.1 shards, or its 0.5
if the source was given up, and the floor allows 4. Larger shards, and meshes of one axis, are still forwarded.
