# Each scale back up divided a mesh's memory

Kind: lost. State: fixed.

Found by a model tester.

## How it showed

A mesh whose workers needed two cores' memory each was refused `scale(1)`. It came back with too little memory for its arrays, which could then never be read.

## Cause

`RemoteLauncher.want` worked out each slot's memory from the last request. It kept that as the mesh shrank, and divided it as the mesh grew.
`Mover.scale` also did nothing if the mesh already held as many cores as the slots that it was asked for.

## Fix

The memory is worked out from the first request. A mesh restarts if it is asked for more slots than it had asked for.

## Cost

None.

## Tests

`refused_scale_keeps_the_arrays_within_reach` and `scaling_down_and_up_again_keeps_the_memory_limit`, in `tests/cluster/cases_scaling_back.py`.
