# A NetCDF write opened private files to colleagues

Kind: security. State: fixed.

## How it showed

The draft of a private file could be read by everyone. An access list was lost. A colleague who swapped the draft's
folder could have any file of the writer's made writable.

## Cause

The draft was made under the umask, and its mode was set afterwards, by path.

## Fix

The draft lies in a folder of mode 700, and is reached only through that folder's descriptor. It gets the old file's
group, mode and access list, or narrower rights if those cannot be kept. Another person's link is followed only to
what they may change. At first a list was dropped with a group that could not be kept, so one colleague's write locked
the other out. Now the old owner and group are named in the new list.

## Cost

Workers that run under another account cannot reach the draft, so the driver writes it.

## Tests

`tests/cluster/cases_security.py`: `netcdf_write_opens_no_other_file`,
`private_netcdf_file_is_private_while_it_is_written`, `replaced_netcdf_file_keeps_its_access_list`.
`tests/cluster/cases_links.py`: `colleagues_take_turns_at_a_file_with_an_access_list`.
`tests/io/formats/cases_files.py`: `a_private_netcdf_file_is_never_copied_where_others_can_read_it`.
