# A replay cannot start from the save of a view or of a partial sum

Kind: promise. State: open.

Found by a model tester who wrote none of the library.

## How it shows

An array that came from a file is saved, the file is deleted, and a worker is lost. `recover()` refuses, though the save is whole (P30).

## Cause

A source must give a stored value's shards bit for bit. A partial is saved reduced, and a view has only some of its base. So `saving` in driver/recovery/policy.py gives neither a source.
Small arrays are copied to the driver before a save, but work on a file is still pending then.

No fix has been tried. To copy them after the save would mend only the small ones.

## Still failing

`replay_starts_from_the_save_of_a_view` and `replay_starts_from_the_save_of_a_sum_over_a_file`, in `tests/driver/recovery/cases_releases.py`.
