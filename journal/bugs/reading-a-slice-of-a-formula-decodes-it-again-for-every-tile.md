# Reading a slice of a formula decodes it again for every tile

Kind: promise. State: fixed.

Found by a model tester who wrote none of the library.

## How it shows, and why

P58: "A selection decodes only its own chunks ... also through elementwise work". Plain use,
with the default settings and memory to spare, for a slice of under half of a file.

`(sst - 273.15).isel(time=slice(40)).values` is 61 MiB. Expected: that much decoded, as for
`sst.isel(...) - 273.15`. Got: 40 times as much. A year of such maps, 556 MiB, decoded 40 GiB
and took 23 s against 2. A user's function behind it is called as many times on each chunk. The
values are right.

Cause: `_from_workers` in driver/data/transfers.py stores the value after its first tile, "or it
would be made again for every tile", but not if it is a view. A view of a result that is not
stored is therefore computed whole for each tile that is sent, with all the work behind it.

## Fix

After its first tile, a view of anything that is not stored is stored too, if there is room.

## Cost

The workers hold the slice while it is read.

## Tests

`tests/shipping/cases_functions.py`: `reading_a_slice_of_a_formula_decodes_it_again_for_every_tile`.
