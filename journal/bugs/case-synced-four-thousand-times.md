# A case waited a minute for a script that synced 4,000 times

Kind: test. State: fixed.

Found by a model that counted the syncs of 211 cases, since [a slow disk had failed one in CI](case-outlasted-its-minute.md). It ran the twenty with most again, with 100 ms added to each sync.

`a_script_killed_as_it_replaces_a_store_leaves_one_of_the_two` then gave up waiting for its script to reach the step at which it is killed. The script was still syncing 2,000 chunks and their folders.

Those syncs come before that step, and make no difference to a killed process, so the script now skips them. It makes the other eight, and with the same delay the case takes 17 s. Its limits, its files and its assertion are unchanged. A folder in memory was rejected, since the old store would be deleted too quickly for the kill to land in that step.

The next nearest was `no_worker_goes_on_writing_once_a_timeout_has_been_raised`, which took 37 s of its 60. It is unchanged.
