# A NetCDF write opened private files to colleagues

Kind: security. State: fixed.

Found by the outside check of 212931b.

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

Two races were found later. A colleague could put an empty, open folder of the writer's in the place of the one just made, and leave a link in it, so the
folder is now closed again through its descriptor. And a template set its old file aside by a name that might by then be a link, so that a failed write
put a private file in its place. No link is followed there now.

## Cost

Workers that run under another account cannot reach the draft, so the driver writes it.

## Tests

`tests/cluster/cases_security.py`: `netcdf_write_opens_no_other_file`,
`private_netcdf_file_is_private_while_it_is_written`, `replaced_netcdf_file_keeps_its_access_list`,
`netcdf_draft_is_not_made_in_an_open_folder_that_is_swapped_for_its_own`, `netcdf_template_keeps_no_file_that_a_link_leads_to`.
`tests/cluster/cases_links.py`: `colleagues_take_turns_at_a_file_with_an_access_list`.
`tests/io/formats/cases_files.py`: `a_private_netcdf_file_is_never_copied_where_others_can_read_it`.
