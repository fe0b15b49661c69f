# 1,024 workers on one computer, and 4,096 on 32 machines

## 1,024, on six cores

`benchmarks/scale_mesh.py --machines 8 --each 128` opens 32x32 on eight stand-in machines. So 128 workers had three quarters of a core. There was no false alarm.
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

Two real `skerry node` daemons on loopback, each with `--cores 8`, gave a mesh with `workers_per_core=16` its 128 workers apiece. All of the script passed there, with the medium job.

## The question for real machines

Do 4,096 workers, 128 on each machine, start, get the main job right, transpose, save and load, and all end within 30 s of a fault, with no false alarm?
One computer cannot say. They need 130 GiB or more before any array, and loopback has neither a link that 128 workers share, nor 32 disks that are each called by hundreds of them.
32 machines of eight cores are the fewest that hold them.
