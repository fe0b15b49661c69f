# A colleague could make my save or repair change my files outside the store

Kind: lost. State: fixed.

Found by the outside check of 212931b.

## How it showed

In a group's folder, Bob moved one of Ann's own links to `.skerry`, and her next save replaced one in her
closed store. He moved a tree with a closed folder of hers into `writers`, and her save deleted it. He wrote
`..` in a record's owner, and her `store repair` made folders in her home, open to him.

Three siblings were found on the way: a link of Bob's on the way to the store, a closed folder that takes a
new folder's name between `mkdir` and `fchmod`, and a hard link that is withdrawn between `open` and `fstat`.
The last two were suspects, and both were real.

## Cause

A link's owner was taken for the person who put it there. Removal went to any depth, under any name. `..` was
a step like any other, and nothing checked a record's owner. Existing files were written to in place.

## Fix

Every path goes through `Folder._descending`, which takes one checked step at a time from a descriptor.

- `..` is refused, and a record that is not under its own name's key is passed over.
- A link at `.skerry` or `machine-<k>` is followed only if nobody else can have put it there.
- On the way to a store, another person's link may not lead to a folder that we can change and they cannot.
- Removal takes only the store's own names, at their own depths. Nothing is removed or replaced in a folder
  that is less open than the store would have made it, by its mode or by its access list's row for the group.
- A name's link is not made among somebody's own files, where it could pass for a module.
- A file that exists is never written to, but unlinked and made anew.
- A new folder is made with a mark in its mode, and is opened to the group only if its descriptor shows it
  to be empty, and marked or ours.

The path that the user gives is still theirs to choose: a colleague who can rename its folders, or the user's
own links in it, can have it lead to another of those. A link is judged by where it leads, and not by where the
whole path ends; see [colleagues' links](colleagues-links-refused.md).

## Cost

A few more system calls for each file. The links above are refused, with a message that says what to do. A
version's folder stays if somebody has put other files in it.

## Tests

`tests/cluster/cases_security.py`: `moved_link_does_not_lead_out_of_the_store`,
`save_deletes_no_tree_that_was_moved_into_the_store`, `repair_makes_nothing_outside_the_store`.
`tests/io/store/test_colleagues.py`: those on links, keys, removing and closed folders.
