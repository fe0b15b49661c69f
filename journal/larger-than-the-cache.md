# Spill that is larger than the system's cache

**Problem.** Every test of spill had run on a computer whose cache held all of it, and whose workers shared their cores. On 16 machines of 4 GiB, with 8 GiB of an archive each,
neither the anomaly nor the rechunk of `benchmarks/archive_s3.py` finished. [The scaling page](../docs/scaling.md#an-archive-in-s3-twice-the-machines-memory) has the conditions. Each figure is from one run.

## One rank received at a time

The anomaly's last exchange turned columns back into maps. It sent its source in slabs along time, and the result was cut along time too. So every slab went to one rank, while 15 waited.

| Order of the slabs | What happened |
|---|---|
| All ranks take the same one | One disk wrote at 147 MB/s and the others were idle. Stopped after 670 s |
| Each rank begins with the rows of its own part | All disks were busy, but no better. Stopped after 680 s |
| **All take the same ones, one from each part in every round** | 718 s for the whole job |

*Wrong guess:* that it was enough to keep all the ranks busy. With staggered slabs, each peer sends its 768 bytes of a row at a different time. So a page of the spilled result
is probably written out and read back five or six times. The last row's run also had writes in panels, which came in meanwhile and spill nothing, so the two gains are not separated.

## Each time series read the whole file

A chunk of the rechunk takes 2 KiB from each of 7,305 maps, which lie 1.2 MB apart in the spill file. At each fault the system read 8 MiB around the page.

| | The rechunk |
|---|---|
| As it was | Each disk was read at up to 1.4 GB/s. Stopped after 780 s, with about a tenth written |
| Once a file has left the cache, a sparse view asks for just its own pages first | 715 s |
| **And the checksums are taken with reading ahead on** | 515 s |

The second row's run also had the head on a worker's machine, and that was its slowest. Asking for the pages costs a system call for each stretch, so it waits until the worker has had 64
faults that went to the disk.

## Left as it is

- The rechunk is slower than Dask's, which took 417 s. A spill file is read back once for its checksums, once to check them, and once for use.
- Only steps that read a box at a time ask for their pages first. A compiled stage that strides through a cold file does not.
- The anomaly moves its data twice, where the aim was once. It goes to columns for the climatology, and is read and moved again for the result.
- Opening an archive lists its chunks, which took this server 35 to 44 s.
