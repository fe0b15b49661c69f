# Verify reads the page cache and passes a copy that is damaged on its drive

Kind: wrong. State: fixed.

Found by a model tester who wrote none of the library.

## How it shows, and why

P50, P93, P5: `verify` reads every copy, and finds damage that keeps a file's size.

Trigger: a bit flips on the drive itself (an ext4 image), under a file that is cached. `repair`
and `verify` exit with 0. That machine restarts, the other is lost, and the save is gone.
Cause: `Disk.is_sound` reads through the page cache, and so also keeps the file there.

## Fix

A copy's cached pages are dropped before it is checked. A check of a recent save now goes at the drive's speed; that was not timed.

## Tests

`tests/io/store/cases_operators.py`: `verify_reads_the_page_cache_and_passes_a_copy_that_is_damaged_on_its_drive`.
