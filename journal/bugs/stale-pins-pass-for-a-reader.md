# Stale pins on two disks pass for a reader

Kind: promise. State: open.

Found by `make history`, in the world `models` with seed 950002.

## How it showed, and why

After a disk went back by two minutes, `ls` and `repair` called an old version LOST, for about 20 s. It had been removed, as nobody read it. No save was lost.

Repair removes a pin that most voters lack only if it can list that version. So a pin can outlast its version on one disk, and the old disk then makes a majority.
The case plants the first pin. How the run came by one was not traced, so that cause is only likely.

No fix has been tried, for lack of time.

## Still failing

`version_that_nobody_reads_is_not_called_lost`, in `tests/io/store/cases_stale_pins.py`.
