# Files on NFS

## The problem

On Linux's own client, with a mount for each worker, `to_netcdf` lost values in 8 writes of 30, and a write to part of a Zarr chunk erased the rest.
No test had ever met that client. We read every writer and reader against what it caches, and wrote a test for each suspicion. Of those 33 tests, 18 failed at 1df7273:

| What the client does | What came of it |
|---|---|
| It sends a whole cached page back | Workers undid each other's bytes at the seams of a NetCDF variable |
| It remembers that a name was absent | A region's write erased the rest of its chunks. A template took no copy of the file that it replaced. New files and chunks were said to be gone |
| It remembers what a name led to | Readers gave a replaced file's old values. A waiting writer took a claim whose file had been removed, and failed on its stale handle |
| It remembers sizes and times | A file that was changed while a reader had it open was not noticed |

`sk.save` and `sk.load` on a folder passed both of their tests twice, and we took them for right. A third run said that nothing was saved, just after another machine had saved it.
The test had started a mesh after the absence was cached, which gave that time to expire. It no longer does. The store has its own fix, in `bug-folder-store-stale-on-nfs.md`.

## The mechanism

`io/nfs.py`. The client promises only close-to-open consistency, so `revalidate` opens each folder of a path from the top down, and `stat` then opens the file.
Writers call it wherever they reach a folder, and read Zarr through `RevalidatingStore`. A reader revalidates each folder once, *before* it reads:
it need only be as new as the driver's survey, since it compares each version with that.

| Option | Verdict |
|---|---|
| Tell users to mount with `lookupcache=none,noac` | They are not root, and a loss under default settings is a fault |
| `statx` with `AT_STATX_FORCE_SYNC` | Not tried. It needs no right to read a folder, but nfs(5) promises the effect of opening |
| Revalidate only when a version is taken | Our first idea, and wrong. A worker could read an old file through a stale name, then see the new file's version, and be content |
| Revalidate only where `statfs` says NFS | Every other test would then miss this code, and FUSE clients may cache alike |
| **Open each folder, everywhere** | Chosen |

For the seams, a worker opens the draft only for writing, and with `O_DSYNC` unless the file system is a listed local one.
To open it only for writing is not enough by the kernel's source: a page that the driver has read on the same machine is still sent whole.
Locks on ranges would also do, but many mounts have none. `O_DSYNC` everywhere would cost a local disk a sync for each record of NetCDF 3.

## Cost

On a local disk, with two workers on a busy machine, an array of 300 tiny chunks was written in 1.53 s against 1.68, and read in 0.05 s against 0.04. Each is the best of three, and the difference is within the noise.

On NFS each folder that is opened is a round trip. That was not timed, as the guest has one core and no network.

## Not tried

NFS 3, delegations, Lustre and GPFS. A server whose times are coarse can hide a second change within one tick from any client.
