# A variable that had just been replaced was missing from its dataset

Kind: wrong. State: fixed.

Found by the reader who wrote [this review](../readings/writers-design.md).

## How it showed

Only the top folder of a store had been opened to a project. With a umask of 027, `sk.to_zarr(x, "ocean.zarr/sst", overwrite=True)` returned,
and xarray then opened the store without `sst`.

## Cause

The refusal to [tell a group of a closed member](planted-group-reads-private-attributes.md) looked only at the member's folder, and the filter on
the list also at its files. The old entry was taken out for the swap, and the new one was not let in.

## Fix

Before anything is published, the draft's files of metadata are judged as the filter will judge them.

## Cost

Such a write is refused. It goes through if the group is named as the store, as in `sk.to_zarr(x, "ocean.zarr", "sst")`.

## Tests

`tests/io/formats/test_crossed_writes.py`: `test_a_member_with_closed_files_is_not_dropped_from_its_groups_list`.
