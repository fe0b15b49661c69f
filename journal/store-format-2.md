# The store's second format

[docs/store-format.md](../docs/store-format.md) specifies what is built. This is the whole design, so that the rest can follow with no third format.

## The problem

Format 1 put a version's whole list of arrays in the entry that the disks vote on, and each chunk of at most 4 MiB in its own file. Five findings led back to that.
The figures are from the studies that preceded this entry, and were not measured again.

| Finding | Figure |
|---|---|
| Every listing and change of voters reads every list ([a bug](bugs/huge-records-slow-repair.md)) | 104 MB of one person's records held a colleague's save up for 32 s |
| Only the roster says whose a disk is ([a bug](bugs/old-disk-shares-no-stamp.md)) | |
| The record of 24 TB on 4,096 workers is too long for one message | |
| A file for each chunk, through the page cache | 3.4 to 4.0 processor seconds a GB, against 1.7 to 2.2 for one direct file a rank. The disk took 189 MB/s, against 1,039 |
| A block's second copy goes to one peer, in any rack | 35 MB/s from one peer, and 190 from fifteen. A patch of 5 MB took about 40 s |

## What is built

**The entry** has the store's identity, the format's number, and the length and SHA-256 of a manifest. The disk writes the identity, and not the saver: a guest cannot forge it,
and removals, reservations and records of format 1 get it too. See [store-identity.md](store-identity.md).

**The manifest** never changes, so it needs no vote. It goes to a majority of the voters before the record is offered. The model checker has that step, and catches a manifest on fewer disks.
[A later reading](readings/store-format-2.md) lowered that majority to two, as full disks refused saves that they used to allow.

| Where it could lie | Verdict |
|---|---|
| In the entry, left undecoded | Measured before: 0.04 s in place of 2.7 for the 104 MB. A change of voters would still carry it all while nobody can commit |
| In the Zarr group's attributes | People add attributes there, which would break the digest, and every other program would parse megabytes |
| As a file in the group, on two disks | It is a stray object to Zarr, and the record would have to name the disks, or a load ask all 512 |
| **In `manifests/`, on the voters** | A load is already talking to them. It is as safe as its record, whatever `copies` or racks may be |

It is JSON, so that a person can read it in an emergency. Disks are numbered, so a home takes a few bytes. It is kept in parts of 4 MiB, so no limit on messages applies.
A guest's may have 32 MiB, since a server decodes it to repair it. Repair reads one manifest at a time, and orders people by the lengths in their records.
A manifest must have a mark for every chunk, so nobody can jump that queue with a short one.

A change of voters does not carry manifests. Repair does, as it does chunks, and until then the former voters have them, and are asked.

A guest's client offers a record of format 1 again when it shares it, or mends a disk that missed it. To refuse long ones would have stopped both, and to take them would have left the bug.
So a server moves a list of over 64 KiB into a manifest as it takes the record. Long records that are already there stay until they are saved over.

**Two numbers, and features.** `format` in the record says how to find and parse the manifest. `features` in the manifest names what else a reader must know, as in ZFS or Zarr's own extensions.
It is read before the rest, so each feature may add fields. A release that meets an unknown one says "it needs a later release", keeps the version, and goes on spreading its manifest.
Fields that were reserved but ignored were rejected: an older reader would call a compressed chunk damaged, and advise removing it. The protocol has its own number, in each request.

## What was designed next

`sharding` and `blosc` have since been built, with [some changes](lean-store.md). `times`, racks and voted groups have not.

| Feature | Fields of an array | Zarr metadata |
|---|---|---|
| `sharding` | `inner`, the shape of an inner chunk. `chunk` stays the shape of a file | `sharding_indexed`, with inner codecs `bytes` and `crc32c`, and an index at the end with its own `crc32c` |
| `blosc` | `codec`, with Blosc's settings, and `sizes`, each file's length | `blosc` between those two |
| `times` | `dtype` such as `datetime64[ns]`, of 8 bytes | `numpy.datetime64` or `numpy.timedelta64`, with the unit |

**Sharded files.** A file is the unit of placing and repair, and an inner chunk that of reading and checking. A rank's block is cut into at least eight files where it is over 64 MiB, each of at most 1 GiB, so that its second copies can go
to eight peers at once. One file a rank would be fewer, but could not be spread. Inner chunks have about 1 MiB, and are near to cubes, so that a patch reads little whichever way it lies.
The index goes last, as a writer learns compressed sizes only as it goes. Zarr allows gaps in a shard, so inner chunks begin at multiples of 4 KiB, for direct I/O.

One trap: today's mark is a file's last four bytes. In a shard those are the index's checksum, which is the same for every uncompressed file of one shape, and so would catch no misplaced file.
So a table of the inner chunks' CRCs goes in the gap before the index, where other programs never look, and a file's mark is the CRC of that table and the index. A reader fetches both in one request, and so has a chain from the voted digest to each inner chunk.
24 TB on 4,096 workers is then 32,768 files, and a manifest of under 1 MB.

**Compression** is chosen for each array, by trying a few chunks. Blosc's shuffle with lz4 gave 1.29 on the main job's doubles and 2.10 on real float32 fields, at 2.0 GB/s a core, and pays below about 450 MB/s.
Our own row differences gave 1.33 at 4.6 GB/s, but no other program could open them. The checksum is of the compressed bytes, so a server checks and copies without decoding.

**Copies, groups and racks need no feature.** `homes` already has a list of any length for each block, and `block` may be one file. The manifest's `copies` says how many repair is to keep.
Racks and groups are facts about disks, which change while a version lives, so they are not in the manifest. Each server will give its `--rack` with its seat, and the groups will be a voted record under a reserved name, as readers are.
A group is nine disks from as many racks as there are, and a block's copies stay within its writer's group. With two copies on 512 machines, a second loss before repair then costs a save 8 times in 511, where spreading over all would cost one every time, and one partner once in 511.
Repair draws on eight links, and not one. With `copies=3`, no two losses cost anything. Parity saves no traffic, and a restore reads k shards, so it is left for old saves, as another feature.

Ranged reads and streamed writes will raise the protocol's number. That costs a restart, and touches no data.

## What the built part costs

Processor time for a tiny save and load in one process, with [the changes for NFS](bugs/folder-store-stale-on-nfs.md) included. Each is the median of 25, from two runs on a very busy machine, so only the size of the cost can be told.

| ms | 1df7273 | Format 2 |
|---|---|---|
| Save, one disk | 44, 40 | 43, 58 |
| Save, three disks | 118, 118 | 126, 196 |
| Load, one disk | 7.8, 6.5 | 7.3, 8.8 |
| Load, three disks | 13.5, 12.9 | 13.5, 15.8 |

A save has one more round to the voters, and a load one more read.
