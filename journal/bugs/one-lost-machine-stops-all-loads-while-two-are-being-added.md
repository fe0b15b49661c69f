# One lost machine stops all loads while two are being added

Kind: promise. State: fixed.

Found by a model tester who wrote none of the library.

## How it shows, and why

P5, P47, P213: machines are added by restarting the servers one at a time.

Trigger: two are added to three. The first old server is restarted with the longer list, and is
lost before the next has been.
Cause: it gave the new disks votes at once (`View.wanted`), though it alone of the old servers
has their addresses. The roster has only names, so a script finds two of five voters.

## Fix

Each server gives the names in its list with its seat, and a new disk gets a vote only once every voter that answers lists it. The choice of members is free in the protocol, so that is unchanged.

## Cost

A list of over 32 disks is not sent, and holds nothing back.

## Tests

`tests/io/store/cases_operators.py`: `one_lost_machine_stops_all_loads_while_two_are_being_added`.
