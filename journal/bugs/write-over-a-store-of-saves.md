# `to_zarr(mode="w")` deleted every save of the mesh's own store

Kind: lost. State: fixed.

Found by a tester of the operator's tools.

## How it showed

With `sk.Mesh(store="lab")`, `ds.to_zarr("lab", mode="w")` returned, and nothing was saved any longer. Both arguments are called `store`. 212931b does the same, and so does plain xarray.

## Cause

Writers looked for a store above their target, and not at it.

## Fix

The write is refused if its target has a store's roster. A store in a folder further down is deleted with all else there, as `mode="w"` asks.

## Cost

One more listing of the target.

## Tests

`tests/io/formats/test_held_datasets.py`: `test_a_write_does_not_take_the_place_of_a_store_of_saves`.
