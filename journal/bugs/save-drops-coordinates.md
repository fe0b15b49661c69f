# Saving a dataset drops its coordinates in silence

Kind: lost. State: fixed.

Found by the outside check of 212931b.

## How it showed

`sk.save(ds, name)` returned, and the coordinates and attributes were nowhere.

## Cause

A Dataset is a mapping of its data variables, and a DataArray was taken for its data.

## Fix

`sk.save` raises `TypeError` for any of xarray's objects that has coordinates, attributes or
children, alone or in a dict, and says what to write.

## Cost

That refusal. `sk.save(ds.sst.data, name)` does what the old call did.

## Tests

`saving_a_dataset_keeps_its_coordinates_or_is_refused` in `tests/io/cases_disks.py`;
`test_a_save_refuses_to_drop_labels` in `tests/io/formats/test_persist.py`.
