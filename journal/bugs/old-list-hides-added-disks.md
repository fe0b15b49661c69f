# Jobs could neither load nor save while two machines were being added

Kind: promise. State: fixed.

Found by a tester of the operator's tools.

## How it showed

The servers of a `disks://` store were being restarted with a longer list, one at a time, as own-disks.md says. A new job that named only servers with the old list was told that too few disks had answered. 212931b does the same.

## Cause

It asked only the URL's servers for their list, and never those that it learnt of from them.

## Fix

It goes on asking those that it learns of, until there are no more.

## Cost

One more round of requests, the first time that a mesh uses its store.

## Tests

`test_servers_with_the_old_list_lead_to_those_that_have_been_added` in `tests/io/store/test_standalone.py`.
