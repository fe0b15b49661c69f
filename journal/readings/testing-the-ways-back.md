# A check of the ways back, and of scaling

A model ran all of this on four cores of a shared machine.

## Finds

The states are those at the time of the test. The entries of the bugs have the later fixes.

1. Lost, open: a write over a source copies only stored arrays, so one that Ctrl-C has undone, or that was evicted, raises `StoreError` afterwards.
2. Lost, new with the change, and fixed: [reading one array first left no room for another](../bugs/remade-array-kept-in-the-way.md).

## Leads

- With `spill=False` and several cancellations, 2 of 52 random loops still have a read of their state refused, with the second fix in. The read works once the other undone results have been read. Both loops also fail on the old code, and pass undisturbed. They have no short case.
- A worker that is killed early in `scale(n)` can make it return the old number of cores, though more are free. It showed four times. In the one run that was followed, the cores came 10 s later.
- A plain view of a file is not copied before a write over that file, and then raises after a lost worker.

## What held

| What was tried | Outcome |
|---|---|
| The eight cases that first showed the bugs | All pass |
| The two cases that had failed once | 10 runs of 10 each. So did 12 variations in the timing of the first, and 231 blows at the second's moments, near them and at random. No cause was found. The second picks other moments from run to run |
| 40 random programs of writes, saves and releases, with 186 interrupts and 188 recoveries | Equal to NumPy bit for bit. They read every array before a write, which hides the first find |
| Writes of computed datasets, and zarr's creator, over a source, and then a kill | All 10 gave a clear `StoreError`, and other arrays were unharmed. Both of Icechunk's gave the right value |
| 60 calls of `scale` under kills, interrupts and releases | Every sum was right, and the limit came back in full. Neither run drew `min_cores=` |

## Altered tests

Four marks of known bugs came off, in cases_releases.py, cases_closing_at_exit.py and cases_masks_and_byte_order.py. Their bodies are unchanged, so they are as strict.
The renamed cases were read against the author's list of differences, and the originals also pass unchanged.
