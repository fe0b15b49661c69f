# An old folder that is renamed into place can pass for the one that xarray opened

Kind: wrong. State: fixed.

Found by [the second reader of sources](../readings/sources.md). 1df7273 has it too, as part of [a wider bug](opened-before-any-mesh.md).

## How it shows

A script opens `run/ocean.zarr` before any mesh. Another folder, whose store is older than the process, is renamed to `run`, and a file is then made in it.
The script chunks its dataset, and gets that store's values beside the first one's coordinates. Opening the mesh first avoids it.

## Cause

The store's age is taken as proof. A rename shows as a folder whose two times differ, but the next change to its entries makes them equal again.

## The fix

`versions.is_older_than_process` distrusts any two folders in a row that have both changed, since a rename changes a folder and its parent.
Its price is that a notebook's folder and the home above it change all the time. A script that shifts the longitudes of an old archive in such a folder, before its first mesh,
is refused on some days only. The reader left the bug open for that reason. We took the refusal over the wrong answer, since it names its remedy.

## Tests

`nor_does_it_if_an_old_folder_is_renamed_over_its_own_and_then_written_in` in `tests/io/formats/cases_opening.py`.
