# A half-upgraded Ray cluster refused a mesh with an internal error

Kind: promise. State: fixed.

Found by a tester of the operator's tools.

## How it showed

With the head on 212931b, and a follower and the script upgraded, a mesh failed with `AttributeError("'bytes' object has no attribute 'name'")`.
The other way round it was a `TypeError`. Neither said what to do.

## Cause

The versions are compared once the driver has the pilots' offers. Those pass through the holder, which has the head's release.
An offer crossed Ray as an object in 212931b, and as bytes since the holder stopped trusting pickles.

## Fix

The holder now sends the pilot the code that turns its offer into bytes, so a pilot of either release answers alike.
`get_offer` returns the object again, for the holder of 212931b alone. So a mesh gets machines of its own release if there are any,
whatever the head's. Otherwise it is refused with "Install the same on both".

## Cost

None.

## Tests

`tests/cluster/test_ray.py`: `test_in_a_half_upgraded_cluster_a_mesh_gets_machines_of_its_own_release`, which imitates the earlier release.
With 212931b itself, all eight mixtures of head, follower and script were run by hand. Six ran, saved and loaded,
and the two whose script matched no machine were refused in those words.
