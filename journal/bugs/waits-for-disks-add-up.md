# A large mesh took 41 to 52 s to hear that its store was silent

Kind: hang. State: fixed.

Found by the reader who wrote [this review](../readings/store-fixes.md).

## How it showed

With the allowance of 512 workers, a save raised 41 s after two disks of three had stopped, and a
load left its `with` block 52 s after all three had. A pause of 12 s of all three failed a save under
a deadline of 60 s. After Ctrl-C, a save to two machines sat out the whole deadline.

## Cause

Each wait was bounded, and their sum was not. A worker waited for one disk after another, and the
next attempt at a save began its patience afresh. A save gave up at once if every disk had been silent
for 8 s, and no wait for a disk looked for a cancellation.

## Fix

A worker gives a chunk up after 22 s, if two disks have been silent. The next attempt gives silent
disks 2 s to show that they are back, and otherwise counts their silence from when it began. A save
tries again while any silence is shorter than the deadline. Workers look for a cancellation while they
wait, and clearing up waits 8 s, as it used to.

The same faults now take 25 s and 27 s. Nine others, with up to nine disks, took no longer. Two workers
were given the allowance of 512 for this; no mesh of that size was run.

## Cost

A crowd is allowed 21 s for a new link, in place of 23.

## Tests

`tests/io/store/cases_store.py`: `large_mesh_hears_in_time_that_its_save_lacks_disks`,
`large_mesh_hears_in_time_that_its_load_lacks_disks`,
`pause_of_every_disk_under_the_deadline_fails_no_save`, `interrupted_save_does_not_sit_out_a_pause`.
