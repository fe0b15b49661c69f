# Recovery on a local mesh changes the bits of an array that was read

Kind: wrong. State: fixed.

Found by a model tester who wrote none of the library.

## How it shows, and why

An array is read, a worker is lost, and the same array is read again with other bits.

P14 and P28: "bit for bit". P35: machines "are held to one level, which a recovery keeps, or are
refused by name. So is another NumPy".
It is rare: the script sets a variable that chooses BLAS's loops after the mesh has opened, say
for a program that it starts, and a worker is then lost.

Expected: the same bits, or a refusal. Got: other roundings, with no warning.

Cause: cluster/local.py `AgentProcess` takes `os.environ` as it is at each start, and a local
launcher never compares `numerics.sample()` or the versions with those of its first workers. By
reading, a NumPy or SciPy that is upgraded under an open notebook goes unnoticed too.

## Fix

A local mesh starts every later worker with the first ones' variables for NumPy, BLAS and the C library. That list is only a convenience: as on a cluster, each new agent must also give the first one's `numerics.sample()`, and NumPy and SciPy must have the same versions. Otherwise the recovery is refused, and can be tried again.

To keep the whole environment was rejected, as renewed credentials must reach new workers.

## Cost

Each agent takes the sample as it starts, and the driver reads two packages' metadata meanwhile. A mesh whose SciPy has been upgraded no longer recovers.

## Tests

`tests/driver/recovery/cases_recoveries.py`: `recovery_on_a_local_mesh_changes_the_bits_of_an_array_that_was_read`.
Also `successor_on_a_local_mesh_keeps_the_loops_of_the_first_workers` and `recovery_on_a_local_mesh_waits_for_an_upgrade_to_be_undone`.
