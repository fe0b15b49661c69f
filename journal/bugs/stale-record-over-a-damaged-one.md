# A repair wrote an earlier save's record over a damaged one

Kind: lost. State: fixed.

Found by a tester of the fixes to drives, cuts and damaged records.

## How it showed

One of three servers missed a save. Then a second was away, and the third gave EIO for that record for a while. A repair exited with 0, loads gave the
earlier save, and the later one's chunks were removed. It was the same with all three up, and EIO on two.
It takes more than one fault. With EIO it was new with [the mending of such records](record-on-a-bad-sector.md); e7555b1 does it for a wrong checksum.

## Cause

A load needs enough sound copies of a record. A repair and a change of the roster only needed enough disks to answer.

## Fix

A record is in doubt if too few copies are sound for a load, and a disk has chunks of a later save than those copies name. A repair leaves it alone.
Meanwhile the roster is not changed while a voter is away, unless that is given to `--forget`. The error says what to do.

## Cost

A change of the roster with a voter away lists the records once more. An abandoned save's chunks also raise the doubt, so such a name waits for the disk, or for its damaged files to be deleted.
Until then `verify` and `repair` end with that name's error, and a save that needs the roster changed is refused.
The refusal was [later extended](refill-brought-back-an-earlier-save.md) to every change of the roster, `--forget` included.

## Tests

`tests/io/store/cases_store.py`: `error_in_a_record_brings_back_no_earlier_save_while_a_disk_is_away` and `errors_in_two_records_bring_back_no_earlier_save`.
