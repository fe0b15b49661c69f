# Recovery on a local mesh changes the bits of an array that was read

Kind: wrong. State: open.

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

## What has been tried

No fix is in the library.

## Tests

`tests/driver/recovery/cases_recoveries.py`: `recovery_on_a_local_mesh_changes_the_bits_of_an_array_that_was_read`.
