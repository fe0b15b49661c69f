# A mesh that woke on too few cores kept them, and never got its arrays back

Kind: lost. State: fixed.

Found by two model testers.

## How it showed

A mesh with `min_cores=1` and `spill=False` woke while a colleague had all but one core, and its arrays did not fit. Every later `recover()` raised the same error, even on an idle cluster.
After Ctrl-C in `scale(n)`, the same call also did nothing.

## Cause

A failed start keeps its allocation, and `RemoteLauncher._reuse` checked its memory only if a machine was missing. `Mover.scale` took back its request only for two kinds of error.

## Fix

An allocation that has fewer cores than were asked for, and less memory than the job has needed, is given back and asked for again. `scale` takes back its request whatever it raises.

The first read still raises while the cores are taken. To wait for as many as the job's peak needs could be to wait for ever, though its live arrays would fit.

## Cost

Such a mesh asks for a new allocation at each restart.

## Tests

`mesh_that_woke_on_too_few_cores_gets_its_arrays_back_once_more_are_free` and `scale_that_is_repeated_after_ctrl_c_gives_cores_back`, in `tests/cluster/cases_scaling_back.py`.
