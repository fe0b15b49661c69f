# `mode="w"` deleted a store that lay further below its target

Kind: lost. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed, and why

With `store="run/saves"`, `to_zarr("run", mode="w")` deleted every save. The check looked only at the target's own entries.

## Fix

It goes down through every folder but an array's. To compare with the open mesh's store would miss other stores, and to list every key would take as long as there are chunks.

## Cost

A listing and a read for each member of a store that is replaced, one after another. Not timed.

## Tests

`test_a_folder_is_not_replaced_if_saves_lie_below_it` in `tests/io/formats/test_replacing.py`.
