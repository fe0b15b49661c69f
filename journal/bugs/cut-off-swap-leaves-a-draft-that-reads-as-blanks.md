# After a killed overwrite, the "whole replacement" reads as blanks

Kind: wrong. State: fixed.

Found by one of those who [checked the promises](../promise-checks.md).

## How it showed

A script that was killed in `to_zarr(overwrite=True)`, once the new chunks had moved up and before their `zarr.json` had,
left a target that did not open. The `skerry-new-…` within it opened, and every element was the fill value. So did
`skerry-old-…-part` a moment earlier. In Zarr 2 the target also opened for a moment without its attributes.

## Cause

The moves were ordered so that the *target* never had metadata without chunks. That left the other end of each move with just that.

## Fix

Where the file system can, the draft and the old folder are exchanged in one step (`io/formats/exchanging.py`), so the
target always opens. That needs a folder of our own, in one that we may write to, and not the current one.

Elsewhere the members still move, but their metadata waits under names that zarr does not open (`_move_node`). Whatever
opens is whole, and at every moment the target, the old copy or the new one does. The next write puts the old one back.

The new folder stays claimed until a failed exchange has been undone. At first it did not, so another job could publish there and lose its write.

To keep the draft whole with hard links was rejected. Removing them changes each chunk's time, so a job that had just
opened the new store would take it for changed.

## Cost

A replaced folder is a new one, with the old one's owners, mode and access lists, as it is when zarr replaces it. A killed
script can leave litter beside the store, until that is next replaced. Zarr's consolidated lists above the store leave it
out during the swap, and after a kill there until the next write to the group. If the lobby has been deleted as litter, that write must be one that
consolidates, which a region does not.

## Tests

`tests/history/cases_interrupted_writes.py`: `swap_that_is_cut_off_leaves_nothing_that_opens_with_blanks`.
`tests/io/formats/test_replacing.py`: `test_whatever_opens_while_members_move_is_whole`, `test_an_exchange_that_fails_is_undone`,
`test_a_writer_that_waited_claims_the_folder_that_is_in_place_by_then`,
`test_no_other_writer_gets_into_a_folder_whose_exchange_is_yet_to_be_undone`. The campaign again demands a draft that is whole as it stands.
