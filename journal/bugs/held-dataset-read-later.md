# A function read a plain dataset from whatever had its name later

Kind: lost. State: fixed.

Found by a tester of files and connectors.

## How it showed

A loop wrote `clim.nc`, opened it with plain xarray and gave it to `map_blocks`. Every round's result had the last round's values. A file that was replaced gave new integers with the old scale, and a store that was removed gave fill values.
A delayed write over that store wiped it, and returned with NaN in its place. It was so through `args`, `kwargs`, a coordinate and a closure. 212931b does the same.

## Cause

xarray pickles a lazy variable as the name of its file. Workers opened that when they first needed it, with no stamp, and no writer knew that it was a source.

## Fix

A variable of under 65,536 elements is read as the function is applied, up to 4 MiB of them for what a function only holds. Any other has its file stamped then, and each read is checked (`api/adapters/held_files.py`).
A template is refused over a file that a function has been sent to read, if its data comes from any function.

## Cost

Each application stamps every file that its function holds, and reads the small variables whether or not it uses them. A template is refused though another function was the one that held the file; delete the file first.

## Tests

`tests/io/formats/test_held_datasets.py`. The tester's scripts give NumPy's values, or a refusal for a file that had been replaced before the call.
