# Spill that is damaged while it is written or read gives wrong numbers

Kind: wrong. State: partly fixed.

Found by the reader who wrote [this review](reading-looking-fixes.md).

## How it showed

Damage to the start of a spill file, while its end was being computed, never raised. Nor did damage to an operand during a long step.
Later it was still missed in totals of groups, QR, users' functions, assignments, and arrays that were read from files or the store.

## Cause

Checksums were taken once a step had ended, by reading the file back, and were checked only before a step. A file is mapped, so the disk could change
what a step had written, and the step would then read that and write over it.

## Fix

Operands are checked again after a step, also those beneath a streamed value. What a step writes is protected in one of four ways.

- **A shield** (`worker/shields.py`), for anything that is written in any order or many times: exchanges, indexing, products, factorisations, scans, windows, histograms, users' functions,
  and a stage's totals and shared buffers. The file is mapped privately, so that writes stay in the worker's memory. Between pieces of work, the step's own thread writes those
  pages back. It first checks what they replace, and takes the new checksum from memory. All of the file is checked as the step ends. Scratch files and donated operands are shielded too.
  The pager cannot free such pages, so a step must say that it `trims`: that it writes little between calls of `spill.trim`.
- **A guard** (`worker/stages/guarding.py`), for a stage's result of which each element is written once. A run is checked just before its tile, and sealed just after.
- **A sum of the bits**, for sorts and `unique` (`ops/conservation.py`), and for reading files and saves, where one call or another thread may write much.
  Each word is scrambled first, since plain sums let two flips of the same bit cancel. A quickselect, which need not end on a damaged run, has a limit.
- A move to disk seals each half MiB as it is copied.

The shield replaced five special cases: for scans, gufuncs, exchanges, selections, and changes in place.

Still unseen is damage between a guard's or a move's write and its checksum, which may be as long as one tile takes, or while one large chunk is being decoded into its place.
Those pages have just been written, and are in the system's cache. A shield would see it, but one narrow tile may write to more pages than the limit allows, so that was not tried.
Nor was computing a tile in memory, adding it up there and then copying it. At 75d620a, two of 159 bits that [the checks](promise-checks.md) flipped at random moments became wrong values in this way.

Once half of the allowed files are open, spill files keep no descriptor, and a shield needs one. A new file now borrows one until its step ends.

Still open: some files have no shield, and are only sealed as their step ends. For scans, products and indexing, that is less than the special cases gave.

- A donated operand that has kept no descriptor. A file with no name cannot be opened again. Copying it instead would take room on the disk that no plan has counted, so that `x[i] = v` could lose `x` on a full one.
- Any file, where `/proc/self/pagemap` is hidden. Checksums could tell which runs were written, but each write-back would then read the whole file.
- Any file, where the machine never overcommits or `ulimit -d` leaves no room for it. Shields were tried there, and [made sound work fail](bug-shield-failed-sound-work.md).

The special cases were not brought back for these. They would be a second way through each kernel that hardly any test takes, and one of them [lost blocks of a product](bug-product-on-disk-lost-blocks.md) on a sound disk.

## Cost

Each step checks its spilled operands twice, and a shielded file is read once more. These times were taken once each, on a very busy machine, with 64 MiB a worker under a limit of 16.
An early form of the shield gave the same bits as before in 106 workloads, and most took up to a third longer. In the final form a `roll` took 0.7 s against 0.3,
an assignment to scattered places 42 s against 26, and totals of four million scattered groups 58 s against 36. Workers grew no more than before.
Up to 64 KiB is checked and written for each page that changes. Under a limit of 256 MiB, a million scattered writes to 2 GiB took 20 s of processor time against 13,
a `bincount` of that size 28 s against 16, and a function of each time series in 1 GB of maps 49 s against 36.
A step that finds damage only through a collective, such as a sort, may end the workers, who are then recovered.

## Tests

`tests/io/formats/test_damaged_spill.py`, which damages each kind of step at six moments. The cases named `spill_that_is_damaged_...` in `tests/io/cases_disks.py`.
The tests of damage and of false alarms in `tests/io/formats/test_spill.py`. Expected to fail, in `tests/io/cases_disks.py`:
`spill_that_is_damaged_within_a_tile_is_noticed`, `spill_that_is_damaged_is_noticed_without_a_page_table` and `spill_that_is_damaged_in_place_is_noticed_with_few_descriptors`.
In `tests/history/cases_found.py`: `tile_that_is_damaged_in_spill_before_its_checksum_gives_no_wrong_value`.
