# A disk that was stopped during `share` served a former reader

Kind: security. State: fixed.

Found by a model developer, by reading.

## How it showed

Ann had loaded Bob's save. He withdrew it while one server was stopped. Once restarted, that server took her ticket.

## Cause

Only a later pass of repair gave it the new list of readers.

## Fix

The first time since its start that a server is shown a ticket for a name, it asks enough of the other voters for their list to meet any majority. One that was only cut off, and not restarted, still learns from the pass of repair that its return sets off.

## Cost

One round for each shared name after a restart. A restarted server refuses others' tickets while too few voters answer.

## Tests

`tests/io/store/test_standalone.py`: `test_a_server_that_was_stopped_asks_who_may_read_before_it_takes_a_ticket`
