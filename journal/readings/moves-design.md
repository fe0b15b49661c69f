# Reading the fixes to the memory of moves

Read: `thick_moves`, `hops`, `liveness`, `releasing`, `CombiningExchange`, writes in slabs, reads of flattened arrays, and records that are sealed again.

## What held

- **No page went early.** A copy of the source released at every size, in grains of 8 bytes, and overwrote what it released. About 4,500 random chains of moves,
  windows, assignments, reductions and users' functions then matched NumPy, with one to three threads, as did the random programs. So did 72 chains on shards
  of 9 to 18 MB without that change, 22 of them under a limit that spills.
- Real SIGINTs and killed workers within 30 ms of the start of a releasing step lost nothing, nor did they harm a view of the source.
- A kill between slabs gave the right Zarr (whole, appended, sharded, random, and over its own source), NetCDF 3 and Icechunk. SIGINT, a cancel or an error left the old values.
- A record that is sealed again puts the same bytes on the wire. If its text changes, no byte is sent twice. `tests/net/test_resealing.py` now checks both.
- Three cycles of the main job have the bits of 650ea22, fused or not.

MemoryError in the middle of a release was not tried. MPI's limit on copies was only read, and its test run.

## What broke

- Two hops broke P62. [A direct exchange](../bugs/memory-for-each-link.md) now keeps both promises.
- [`x + x.mT` of a stack](../bugs/move-read-as-a-view.md) took 2.08 shards, and [a save of a flattened line](../bugs/write-in-other-chunks.md) over two. Both are fixed.
- [Three moves](../bugs/moves-that-still-hold-two-shards.md) still pass the bound, and each now has a case.

## Changed tests

All are as strict as before. The verifier counts released inputs as donated, and still wants the two sets equal. Random recuts leave out a release only where
they write over that input, as the driver does. Two kept schedules gained a mark of donation, the rule case for slabs follows a new signature, and `test_roots.py`
became stricter. The cases changed only in their docstrings. The two tests of hops went with that pass; the one that allowed twice the bytes now allows none extra.
