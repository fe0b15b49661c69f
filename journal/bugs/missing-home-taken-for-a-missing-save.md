# A load said that nothing is saved while the home folder was away

Kind: lost. State: fixed.

Found by a tester of the operator's tools.

## How it showed

On a `skerry node` cluster, `sk.load` raised `FileNotFoundError`, which means that a name was never saved. A job then began again, and saved its first step over its thousandth. 212931b does the same.

## Cause

The secret's file was read for every operation, and its error got out.

## Fix

The store goes on with the secret that it last read. If it has none, it raises `StoreError`. It watches the mesh as it reads.

At first it read the secret too soon, so a Ray cluster with no disks was said to have no secret. `test_a_ray_cluster_that_the_user_already_has` caught that.

## Cost

None.

## Tests

`load_does_not_take_a_missing_home_folder_for_a_missing_save` in `tests/io/store/cases_outages.py`.
