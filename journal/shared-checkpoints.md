# One save for a checkpoint's arrays

## The problem

`mesh.release()` with 200 maps of 1 MB took 40 to 54 times as long as with one array of that size. The driver takes 64 MiB of small arrays, and each of the other 136 was a save with its own name, commit and pin.
The margin before a time limit counted only bytes, so such a job could overrun it.

## The options

The floor is the one array's time, which was 0.7 s on three cores of a busy computer.

| Option | Against one array | Why it was or was not chosen |
|---|---|---|
| A save for each | 40 to 54 | It was the old way |
| One save of a dictionary | 5.7 (4.0 s) | Chosen. Of 3.6 s in a profile, 1.3 went on syncing folders, 1.2 on writing, 0.5 on making folders and 0.3 on the driver's copies |
| The same, once a save's arrays share their syncs | 3.75 (2.3 s); 2.2 and 2.9 under load, which slows the one array too | That is the store's own change. The target of 3 is still missed |
| Join the shards in one array | Not built | It would be near 1, but a replay or a successor that wants one array would have to read a part of another |

## What sharing costs

A save goes only with its last array. A loop that keeps one small result of each turn would so keep every turn's state. Two rules bound that.
An array that is a quarter of a checkpoint or more is saved alone, which adds at most four saves. And once under half of a save is live, the next checkpoint takes what is left of it.

If a shared save fails, it is halved until the array at fault is alone, as the driver's copies already were. A store with no quorum is asked only once.

The estimate of a checkpoint now has a term for each array that the driver cannot take. The margin before a time limit allows 50 ms for each, or twice what the last checkpoint suggests if that is more.

Nothing in the store's format has changed, and a named job's checkpoint was one save already.

## Tests

`tests/driver/recovery/test_shelf.py`, and the campaign's job `many_arrays`.

## Joining them after all

The option that was not built now is. Arrays of one dtype that are split over the same axes are laid end to end on each rank, up to 32 MiB or a sixteenth of its limit at a time. Their sizes may differ.
A replay or a replacement reads its own stretch of the joined array, and so decodes up to a chunk more at each end. A named job's checkpoint still has an array for each value, as its labels are its keys.

In turn on four cores, the 200 maps took 0.9, 1.1 and 1.0 s, or **1.5 to 2.0 times** the one array. Before, they took 1.9, 2.1 and 2.0 s, or 2.9 to 3.6 times.
Three earlier runs on a crowded computer gave 2.9, 1.8 and 1.7 times.
