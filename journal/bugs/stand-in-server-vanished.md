# A stand-in disk's server vanished, and the save failed

Kind: crash. State: fixed.

Found by a test that failed under load.

## How it showed

Once, under load, in the first save of `test_ctrl_c_as_a_load_starts_its_threads_is_still_ctrl_c`, with no message.

## Cause

What ended it is not known. It has no parent-death signal, and is killed only while it is unreaped, so neither a thread's end nor a stale number
of our own explains it. It ends in silence only by a signal, or when the driver's link closes. A signal to a stale number from elsewhere fits: numbers
wrap at 32,768 there, a server takes a new one for the thread of each call, and SIGKILL to any thread ends the process. The library had one such
signal, in a node that listed its descendants and then killed them. The save failed because a server was started again only by the next operation.

## Fix

An operation that lacks a quorum starts a dead server again, and logs how it ended. A node holds each process by a descriptor, and
checks its parent, before it kills it.

## Cost

None.

## Tests

`tests/io/store/test_risks.py`: `test_a_stand_ins_server_that_dies_as_a_save_begins_is_started_again`. `tests/cluster/test_nodes.py`:
`test_a_node_does_not_kill_whoever_has_the_number_of_a_process_that_it_had`.

## Seen again

In one run of the suite, beside seven other people's tests and under a load of about 300 on 32 cores, a raylet got a SIGKILL three seconds after it had started, in
`empty_machines_that_start_first_do_not_found_a_second_store`. That was after this fix, and the sender was not found. The test's ports could then be taken by
another test, so they are now reserved, but nothing shows that to have been the cause. In the same run a head in `second_store_is_joined_to_the_first`
did not answer for 20 s and left its cluster. Both raised, and lost nothing.
