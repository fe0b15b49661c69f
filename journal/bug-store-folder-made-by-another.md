# A store's folder that someone else made first counts as shared

Kind: security. State: open.

## How it showed

Ann, whose umask is 077, names a new folder in a scratch area as her store. Bob has made it first, and left it open to all. He can read her saves.

## Cause

A store is as open as its folder, whatever the umask, since that is how a group shares one.

## Fix

None. Bob's folder is just what he would have made to share a store with her: its owner, mode and place are the same. Refusing folders that anybody
may write to would not help, as he can use a group that they are both in, and obeying the umask would break the stores that groups share today. It needs an option by
which the user says that a store is shared. Until then, make a private store's folder yourself, with `mkdir -m 700`, which fails if it is there.

## Cost

None.

## Tests

`tests/cluster/cases_security.py`: `store_folder_that_another_made_first_is_not_taken_for_shared`, which is expected to fail.
