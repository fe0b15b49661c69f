# A slow link passes for a stuck bucket

Kind: promise. State: open.

Found by a model tester who wrote none of the library, at bb67c6d8. No fix has been tried yet.

## `save_in_a_bucket_cannot_be_loaded_over_a_slow_link`

An ordinary fault, or plain use from home: for half a minute the link to S3 gives 4 Mbit/s, and no request is ever without new bytes for a second.

Only a read that gets nowhere for 20 s should fail. The load raises "the store has stopped answering ... the disk is stuck" after 20 s. It failed 3 runs of 3. With the control, the link is not slowed. All requests share the link, so the least speed grows with the mesh. By reading, a worker with a shard of 1 GiB has up to 16 requests of 4 MiB open, and so needs 27 Mbit/s.

The cause, from reading, is in src/skerry/io/store/disks/bucket.py. obstore's `timeout` of 20 s is for a whole request and its body. And `Bucket.read` calls `advance` for none of the bytes that arrive, so `unless_hung` takes it for stuck too.

The case is in `tests/io/store/cases_slow_link.py`.
