# One lost machine stops all loads while two are being added

Kind: promise. State: open.

Found by a model tester who wrote none of the library.

## How it shows, and why

P5, P47, P213: machines are added by restarting the servers one at a time.

Trigger: two are added to three. The first old server is restarted with the longer list, and is
lost before the next has been.
Cause: it gave the new disks votes at once (`View.wanted`), though it alone of the old servers
has their addresses. The roster has only names, so a script finds two of five voters.

## What has been tried

No fix is in the library.

## Tests

`tests/io/store/cases_operators.py`: `one_lost_machine_stops_all_loads_while_two_are_being_added`.
