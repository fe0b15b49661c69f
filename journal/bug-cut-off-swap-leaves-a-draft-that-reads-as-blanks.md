# After a killed overwrite, the "whole replacement" reads as blanks

Kind: wrong. State: open.

## How it showed

It was found by cutting off a swap at each rename, and not by a run. A script that is killed in `to_zarr(overwrite=True)`, once the
new chunks have moved up and before their `zarr.json` has, leaves a target that does not open. Beside it `skerry-new-…` has metadata,
so docs/data.md calls it a whole replacement. It opens, and every element is the fill value. A user who moves it into place has
a wrong array and no error (P54). At 212931b the draft was whole at this moment.

`skerry-old-…-part` likewise opens with blanks, between the move of the old metadata and that of the old chunks.

Nothing is lost. At every cut the next write from Skerry puts the old array back, or keeps the whole new one.

## Cause

`Replacement._move_in` orders its moves so that the *target* never has metadata without chunks. That leaves the other end of each move
with just that. `_put_back` does the same when it undoes a swap.

## Fix

None has been tried. While a folder's members are on the move, its metadata could have names that zarr does not open.

## Cost

None.

## Tests

`tests/history/cases_found.py`: `swap_that_is_cut_off_leaves_nothing_that_opens_with_blanks`, which is expected to fail.
