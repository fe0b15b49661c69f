# On hundreds of workers, small shards pass the memory bound

Kind: promise. State: open.

## How it showed

Sending a shard of 16 MiB to 128 workers takes 3 shards. An all-to-all of 8 MiB shards on 512 takes 2.7.

## Cause

Each link to another machine holds its own encrypted record and queues: 256 KiB while sending, and about 12 MiB in all for 511 peers.

## Fix

None has been tried yet, as lost data and wrong answers came first. The encrypted bytes of a whole transfer need a bound, and an all-to-all of short pieces should go one mesh axis at a time.

## Cost

None yet.

## Tests

Expected to fail, in `tests/cluster/cases_scale.py`: `sending_one_shard_to_many_machines_holds_under_two_shards`, and `an_all_to_all_of_512_workers_holds_under_two_shards`, which runs only with `--thorough`.
