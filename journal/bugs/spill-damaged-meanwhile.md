# Spill that is damaged while it is written or read gives wrong numbers

Kind: wrong. State: fixed.

Found by the reader who wrote [this review](../readings/looking-fixes.md).

## How it showed

Damage to the start of a spill file, while its end was being computed, never raised. Nor did damage to an operand during a long step.
Later it was still missed in totals of groups, QR, users' functions, assignments, and arrays that were read from files or the store.

## Cause

Checksums were taken once a step had ended, by reading the file back, and were checked only before a step. A file is mapped, so the disk could change
what a step had written, and the step would then read that and write over it.

## Fix

Operands are checked again after a step, also those beneath a streamed value. What a step writes is protected by one rule: a checksum is taken from memory that the disk cannot touch,
or else the file is checked afterwards against a sum that was. It is kept in four ways.

- **A shield** (`worker/shields.py`), for anything that is written in any order or many times: exchanges, indexing, products, factorisations, scans, windows, histograms, users' functions,
  and a stage's totals and shared buffers. The file is mapped privately, so that writes stay in the worker's memory. Between pieces of work, the step's own thread writes those
  pages back. It first checks what they replace, and takes the new checksum from memory. All of the file is checked as the step ends. Scratch files and donated operands are shielded too.
  The pager cannot free such pages, so a step must say that it `trims`: that it writes little between calls of `spill.trim`.
- **A guard** (`worker/stages/guarding.py`), for a stage's result of which each element is written once. Each tile is computed in a buffer, added up there, and only then copied to the file.
  The operand beneath it is added up after the tile has read it. The file is sealed before its sum is checked, so that no damage falls between the two.
- **A sum of the bits**, for sorts and `unique` (`ops/conservation.py`), and for reading files and saves, where one call or another thread may write much.
  Each word is scrambled first, since plain sums let two flips of the same bit cancel. A quickselect, which need not end on a damaged run, has a limit.
  These files too are sealed before the sum is checked. An array that has been read from a file is then shielded, since the step may go on to read it or write over it.
- **`spill.write`**, for a move to disk and for an upload, takes each checksum from the source. Damage to the rest of a run that it shares stays visible.

The shield replaced five special cases: for scans, gufuncs, exchanges, selections, and changes in place.

At 75d620a, two of 159 bits that [the checks](../promise-checks.md) flipped at random moments became wrong values, when tiles were still added up in the file. [A larger campaign](../readings/handles-and-buffers.md) on the buffers found one more gap:
a sort took the sum of a donated operand after its check, and 25 of 778 flips became wrong values. The operand is now checked again after that sum, which reads it once more, and none of 531 did.

A shield needs a descriptor, and spill files keep none once half of the allowed files are open. A new file borrows one until its step ends. A file with no name cannot be opened again,
so a donated operand moves to a new file at the same addresses, 4 MiB at a time. Each piece gives up its room as it goes, so the move needs no more disk, and an array is whole wherever the move stops.

Where `/proc/self/pagemap` is hidden, a shield finds what was written by comparing its mapping with the file. Each search goes on from where the last one stopped, until enough memory is free.
A machine that never overcommits has a shield if it could commit the file and the limit for a worker on every core. That was tested only by making a worker believe it.

## What is left

- **No room to map the file privately**, under a tight `ulimit -d` or on a machine that never overcommits. A step that would be shielded is then only sealed as it ends. Guards and sums still work.
  Shields were tried there, and [made sound work fail](shield-failed-sound-work.md). Refusing to spill would do the same. With a shared mapping, nothing can tell the step's writes from the disk's.
  One fix is left, and was not tried: each of those kernels could read and write its file through buffers. That is a second way through every kernel, like the special cases
  that [lost blocks of a product](product-on-disk-lost-blocks.md) on a sound disk. A cap on the size of files that is below the array's size also prevents a shield.
- **A chunk of a join for which memory has no room.** Files whose chunks do not line up are joined in chunks up to four times as large, which no plan counts. One of over 16 MiB that does not fit
  is put together in its place and added up there, so damage meanwhile is missed. Plans did count those chunks once, and [refused sound work](join-refused-for-its-chunk.md).
  Every other tile and chunk now has a buffer, whatever its size. They too used to go without, for fear of the limit, but a buffer only takes the place of the mapped cell or of the compressed bytes.
  With rows of 100 MiB under the least limits that allow them, eight kinds of stage peaked within 1 MiB of where they had. Chunks of 100 to 300 MiB peaked up to 98 MiB higher, and at most 48 over the limit, of the 64 allowed.
- **No descriptor, and a disk too full for 4 MiB more**, or no descriptor free at all. The move stops, and the step goes on with no shield. The only other choice is to fail the step, and so lose `x` in `x[i] = v`.

## Cost

Each step checks its spilled operands twice, and a shielded file is read once more. These times were taken once each, on a very busy machine, with 64 MiB a worker under a limit of 16.
An early form of the shield gave the same bits as before in 106 workloads, and most took up to a third longer. In the final form a `roll` took 0.7 s against 0.3,
an assignment to scattered places 42 s against 26, and totals of four million scattered groups 58 s against 36. Workers grew no more than before.
Up to 64 KiB is checked and written for each page that changes. Under a limit of 256 MiB, a million scattered writes to 2 GiB took 20 s of processor time against 13,
a `bincount` of that size 28 s against 16, and a function of each time series in 1 GB of maps 49 s against 36.

The buffers and the later shields were timed on one worker with 256 MiB under a limit of 16, on a very busy machine. Each figure is the median of three, and is set against two such medians from before.
`x + 1` took 0.65 s against 0.56 and 0.58, an upload 1.1 s against 0.75 and 0.89, and reading Zarr 2.2 s against 1.8. Changes in place, a stencil, a transpose and a scan were within the noise.
With no page table, a scan took 1.2 s against 0.8 and a product 2.0 s against 0.7. A step that writes all over its file may read all of it for each write-back there, which grows as the square of its size.
With few descriptors, a scan in place took 1.0 s against 0.6. A stage whose result is on disk is lowered twice.

A step that finds damage only through a collective, such as a sort, may end the workers, who are then recovered.

## How it was closed

What cannot be checked is refused, and the three fallbacks under "What is left" are deleted.

- **A cap on memory.** Each worker reports what it may map as the mesh opens, and the driver allows no more spill than that. So the refusal is a `PlanError` before anything runs, and a write keeps its array.
  This counts all spill, though only the files of one step are mapped privately at once. A machine that never overcommits may therefore spill little.
- **A cap that tightens later, no free descriptor, or no disk for the move.** The step plays its part, and its result carries an error of the kind that workers drop. Its next use computes it again, so `x[i] = v` does not lose `x`.
- The room is now read from the cap, and not found by a trial mapping. A shield must leave the limit and 24 MiB, by which buffers may pass it, where it had to leave 48. The case under a tight cap then has its shield, and passes unchanged.
- **A cap on the size of files** no longer prevents a shield, which then writes back through a mapping. Refusing would have stopped writes in place that work today.
- **A join's large chunk** needs no refusal. It passes through buffers of 16 MiB or more, and a piece that lies across a cut is decoded twice. This was not timed.
- A guard's path for a cell with no buffer could be reached only by an empty result, and is deleted.

A search for other unchecked results found [one more](diagonal-spilled-unchecked.md).

## Tests

`tests/io/formats/test_damaged_spill.py`, which damages each kind of step at six moments, and just before its checksums are taken. The cases named `spill_that_is_damaged_...` in `tests/io/cases_disks.py`.
The tests of damage and of false alarms in `tests/io/formats/test_spill.py`.
In `tests/history/cases_damaged_spill.py`: `tile_that_is_damaged_in_spill_before_its_checksum_gives_no_wrong_value`.
In `tests/io/cases_disks.py`: `spill_that_is_damaged_is_noticed_under_a_tight_cap_on_data` and `spill_that_is_damaged_within_a_huge_chunk_of_a_join_is_noticed`.
