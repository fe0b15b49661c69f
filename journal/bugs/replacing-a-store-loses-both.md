# Replacing a Zarr store could leave neither the old one nor the new

Kind: lost. State: fixed.

Found by the outside check of 212931b.

## How it showed

The old store was gone after a kill, a power cut, a neighbour that could not be parsed, or a name with brackets. A
listing that failed left chunks out. An S3 object of over 5 GB could not be copied.

## Cause

The old node was deleted before the new was in place or synced, and the only copy was then named as litter. fsspec took
names for patterns, and `os.walk` passed over errors.

## Fix

`io/formats/replacing.py`. The draft is synced and renamed `skerry-new-…`. The old members move to `skerry-old-…`, the
new ones move in, and only then are the old deleted. A failure moves them back, as does the next write after a kill. In
an object store the draft has that name from the start, and large objects are sent again and not copied. The groups
above are refreshed once before anything is touched.

## Cost

A sync for each chunk. New names on disk, which docs/data.md lists. A new array in an object store is now copied once.

## Tests

`tests/io/formats/cases_files.py`: `a_script_killed_as_it_replaces_a_store_leaves_one_of_the_two`,
`a_neighbour_that_cannot_be_parsed_does_not_cost_the_old_array`, `a_name_with_brackets_does_not_cost_the_old_store`,
`a_folder_that_cannot_be_listed_is_not_left_out_of_a_replacement`. `tests/io/cases_disks.py`:
`a_power_cut_after_an_overwrite_leaves_one_of_the_two_arrays`. `tests/io/formats/test_publishing.py` and
`test_replacing.py`.

## A power cut that could not be explained

Once in 170 tries, a cut on a loop-mounted ext4 just after `Dataset.to_zarr(mode="w")` was reported to leave neither store readable. No trace had been kept, so we traced that write's system calls.
Every chunk and file of metadata is synced under its last name, and then every folder of the draft. The draft moves to the lobby and is synced. It is exchanged with the store, and both parents are synced.
Only then is the first old file deleted. We found no fault in that order, and changed nothing.
