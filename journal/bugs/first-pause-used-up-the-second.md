# A server's pause while it was asked for its list used up the wait for its next

Kind: promise. State: fixed.

Found by [a reading of the search for added disks](../readings/places-and-salvage.md).

## How it showed

A `disks://` server was paused while it was asked for its list, answered again, and was paused once more. The second silence was dated from the start of the first, so the same call would not have waited it out.

## Cause

A silence ended only with an answer to the same method, since a stuck disk may answer others. But the list is asked for only once.

## Fix

Any answer ends a silence that began at the list.

## Cost

Such a server is given its deadline again, as one that pauses at any other request is.

## Tests

`test_a_pause_while_asked_for_its_list_is_not_counted_towards_the_next` in `tests/io/store/test_standalone.py`.
