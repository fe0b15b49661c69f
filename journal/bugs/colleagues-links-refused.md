# A colleague's ordinary link stopped my saves and writes, or hid a variable

Kind: promise. State: fixed.

Found by the reader who wrote [this review](../readings/security-fixes.md).

## How it showed

The first fixes for planted links refused work that had run before. Ann could not save in her own folder below Bob's
link to `/scratch`, nor write through his link to a folder or a file that she had opened to the group. A link of root's
that a file server shows as nobody's was refused. And an append dropped a member that Bob had linked into a group from
its consolidated metadata, without a word.

## Cause

The store judged a link by where the whole path ended. Users' files had a second rule, which asked only who owned the
destination.

## Fix

Both go through `beneath.Cursor`, which judges each link by where that link leads. `rights.is_open_to` says whether its
owner could change that place, or for a listing read it, by the modes, groups and access lists on the way.

## Cost

A colleague who can replace a folder on the way can lead the path to any folder that we cannot write to, or that they
can. So it may end in another folder of ours, if the rest of its names are the same. That cannot be told from a link
to `/scratch`.

## Tests

`tests/cluster/cases_links.py`: `colleagues_links_to_common_folders_are_followed`,
`append_keeps_a_member_that_a_colleague_has_linked`, `replacement_does_not_empty_a_common_folder_that_a_link_leads_to`.
