# A very large save could fail on the limits that `disks://` sets for one person

Kind: crash. State: fixed.

Found by a developer who settled [these suspects](../suspects-store.md).

## How it showed

Calls beyond a person's 1,024 links to a server raised `ConnectionResetError`, where the documents said that they wait: 366 of 1,600 callers
of a slow server did, and now none does. By reading, a dict whose record passed 16 MiB was written in full, and then its commit failed with no reason given.

## Cause

The server hangs up on such a link or message, and the client took that for a lost disk.

## Fix

A client whose link is dropped before any word of an answer calls again, for as long as it would wait to be greeted. Every request may be
repeated safely: a voter keeps only the highest of each stamp and ballot, and the others write the same bytes or remove the same names. A save works out its record's length before it writes, and if that is too long it says to use several names.

## Cost

A server that only ever hangs up is given up after 8 s, and not at once. One that has died refuses the link, as before.
A dict of more than about 1,000 arrays from 512 workers, or 60 of 128 GiB, is still refused on `disks://`. Neither was run with that many workers.

## Tests

`tests/net/test_rpc.py`: `test_calls_beyond_a_callers_links_wait_their_turn`. `tests/io/store/test_standalone.py`:
`test_a_save_whose_record_the_servers_would_refuse_is_refused_before_it_writes`.
