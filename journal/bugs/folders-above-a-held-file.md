# A function was refused because other files came into the folders above its dataset

Kind: promise. State: fixed.

Found by the lead, a model, when `test_a_large_one_is_refused_once_it_has_changed` failed on a busy machine.

## How it showed

A function that held a large NetCDF dataset was said to have read a folder "which has changed since".
It took new entries in two neighbouring folders of the file's path while the function ran.

## Cause

`nfs.revalidate` opens every folder of a path. When the dataset checked its file within a block, the watch on the function's files took those folders for ones that the function had listed.

## Fix

`revalidate` sets the flag that already hid our own taking of versions from the watch.
To pass over every opening of a folder would have missed a listing by its descriptor.

## Cost

None measured.

## Tests

- `test_other_files_may_come_into_the_folders_above_a_large_one`
