# Workers ran a colleague's file that the script never would

Kind: security. State: fixed.

Found by [a reader of the store](../readings/store-again.md).

## How it showed

Ann's notebook imported Zarr, and then went to a common folder where Bob had left `zarr.py`. Her workers ran that as her. The notebook never did.

## Cause

A notebook has the current folder on its import path, and agents, workers and the process that opens NetCDF files were given that path. They import afresh what the script has long had, and much that it never needs.
A local worker even followed the script to each folder from which it read a file.

## Fix

The driver says if its current folder is on the path only as such, and others may write there (`ops/shipping/current_folder.py`). A worker then takes another account's module from it only if the script has imported
that from there, or if the user's own code asks for it and the script has no module of that name. The owner is looked at as the module is found, so a file that comes later is passed over too.
A store goes to workers with no function, so its pickle names the packages in it that the script has imported from there.
The process that opens NetCDF files does not get that folder at all. A local agent is given absolute paths, as the others were.

The same goes for `..` and `../..` on the path, which follow the script just as the current folder does. At first they were taken as chosen.

A folder that is on the path by its own name, as a script's folder or `../lib` is, has been chosen by the user, and is trusted as Python trusts it.

## Cost

In such a folder, each function carries the names of the script's packages, a few KiB. An installed package, such as joblib as it loads a model, no longer finds a colleague's module there on a worker,
unless the script has imported it. A local mesh no longer finds a class of stores or codecs in a folder that the script entered after starting it, until a function has been applied there. Both raise `ModuleNotFoundError`.
An agent's settings have one more field.

## Tests

`tests/cluster/cases_security.py`: `workers_import_nothing_from_the_current_folder_that_the_script_would_not`, `workers_import_a_colleagues_module_that_the_user_asks_for`,
`workers_find_a_colleagues_class_of_stores_and_data_of_a_package`, `workers_import_nothing_from_the_folder_above_that_the_script_would_not`.
