# A Zarr write went to another place than the one that was named

Kind: lost. State: fixed.

Found by the outside check of 212931b.

## How it showed

A link at the target had `mode="w"` empty a home folder. `latest/../sst.zarr` replaced an array in another folder.
`member#1` and `member#2` were one array in S3. An array that was replaced through a link left its group's consolidated
metadata stale.

## Cause

Paths were resolved by their text in some places and by the system in others, and were checked long before they were
used.

## Fix

The driver opens each folder from the one above, through no link of another person's that leads to what they may not change,
and swaps through the descriptor that it checked. A link is replaced through only if it leads to Zarr. `..` is resolved
as the system does, `#` and `?` are quoted, and the groups above an array are found from where it really lies.

## Cost

A write through such a link is refused, and the error says to give the real path.

## Tests

`tests/cluster/cases_security.py`: `zarr_write_does_not_empty_what_a_link_leads_to`. `tests/io/cases_disks.py`:
`zarr_overwrite_goes_where_the_system_says`. `tests/io/formats/cases_files.py`:
`a_hash_in_an_object_stores_path_is_part_of_the_name`,
`a_groups_consolidated_metadata_follows_an_array_however_it_is_named`. `tests/io/formats/test_publishing.py`:
`test_no_write_follows_a_planted_link`.
