# The search for open files kept every object alive, and grew with each explanation

Kind: crash. State: fixed.

Found by a developer.

## How it showed

While an old file was open for writing, each `sk.explain` took more time and memory than the last. The developer's run of the tests reached 12 GB.
Objects that the script had dropped stayed alive until the next full collection. It came with b07d5230, so 212931b does not have it.

## Cause

[An explanation looks for open files and connections](looking-writes.md) among all of the collector's objects. `look_handles._instances_of` passed those through `itertools.tee`,
and they included its own iterators. That made a cycle which held them all, and the next search went through what the last had left too.

## Fix

One call puts the objects in a list, picks some out and empties the list. It still runs no Python while it holds them, so no other thread meets a tuple that has gained a reference.

## Cost

None is known.

## Tests

`test_the_search_for_open_files_keeps_no_other_object_alive` in `tests/tools/test_look_handles.py`, which fails at e7555b1.
