# A replacement repeats a finished write, and so all restart

Kind: promise. State: open.

Found by a model tester who wrote none of the library, at bb67c6d8. No fix has been tried yet.

## `successor_repeats_a_finished_write_of_large_chunks_and_so_all_restart`

An ordinary fault: a job has written a Zarr array whose chunks are about as large as a shard, and later loses a worker.

Expected a successor, as after a write in smaller chunks. It ran the write again, found that the draft had gone, and failed with "the lost worker had sent rank 1 more than this one". All the workers were then restarted. That happened every time. The values were right.

Cause: such a write sends its strips within its own step. worker/repeating.py `Repeater.once` keeps no transcript of over 64 KiB, and runs a step that has none again.

The case is in `tests/driver/recovery/cases_costly_losses.py`.
