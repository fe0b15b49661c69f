# A fresh test of the lean save and load

It covers [the sharded files](../lean-store.md) and [the RPC's large buffers](../bulk-rpc.md). The tester was a model that had not written them.
No loss, wrong answer or hang was found.

## Read

The writer, the reader, the codec, the folder's drafts, repair, and the RPC with its records, rooms and channel. It looked for a buffer that is reused in flight, an answer before a sync,
a short write, a stream that mixes with its successor, two copies on one machine, and damage that is read as data.

| Found | Outcome |
|---|---|
| Streams switched a file that they shared in and out of direct reads | [Fixed](../bugs/streams-switch-a-shared-file.md) |
| A thread that is kept between pieces kept its last call's watchdogs, and handed them on to the next. The list could grow for as long as a stream lasted | Fixed |
| A store of which only some disks had gained the identity could not be salvaged | [Fixed](../bugs/salvage-of-a-half-labelled-store.md) |
| On NFS, removing a version within 1.5 s of reading it on the same machine leaves its empty folders, as the kept file becomes a `.nfs` one until it is closed | Left. The next save of the name cleared them |

Suspected, and not so: that Blosc's threads could make a second encoding differ (no save codes on the main thread), and that an earlier release's chunk could be over the new limit of 4 MiB (theirs was the same).

## Tried

| What | Result |
|---|---|
| 209 random saves: 14 dtypes and both byte orders, 0 to 7 dimensions, empty, up to 100 MB, random, zero and mixed bits, sliced, transposed and reshaped. On a folder, stand-in disks, tmpfs and the imitation of S3; loaded with other placements and by patches, and some on other meshes | Same bits. `zarr` read the folder's alike |
| The grids of 14,136 random layouts, with shards of up to 30 GB | Every chunk and file was within the documented sizes |
| 2.3 GB on two workers, in 57 files; loaded on three with a limit of 128 MiB; saved over and removed while it was being read | Right. A worker grew by 31 MiB in that load, and by about 105 MiB in a save that spilled |
| Stores of one and of three disks that 1df7273, 212931b, deade01c and this code each saved 150 MB in. One disk was then emptied and repaired | All loaded and verified |
| Twelve saves of 474 MiB, and their loads, each with a server killed, paused for 2 to 12 s or slowed, or a worker killed | Right, with two copies. Nine of the saves were in mid-file; the longest took 10.3 s |
| A disk that another program filled in mid-stream | Of three, the save succeeded. Of two, it raised, and the old version loaded |
| 87 damaged files: a flipped bit, a bad tail, cut short, grown, zeroed, shifted, or another file. In 25, both copies | `verify` saw each. One bad copy was always mended to the same bytes. Two gave the right array or `StoreError` |
| ext4 with blocks of 16 KiB | 12 cold loads were right; see above |
| `make nfs`, and three saves and loads of 38 MB there | 48 passed; right |
| Nine saves of arrays that stream from Zarr or from a save, under a limit of 96 MiB, once each beside deade01c | Each chunk was decoded once. Times were alike, but for a transpose |

That transpose, of 288 MiB, took 3.1 to 3.8 s against 2.1 to 2.4, in six runs of each, three at a turn. The cause was not sought.

Not tried: real S3, Lustre or GPFS, a real power cut, and more than five disks.
