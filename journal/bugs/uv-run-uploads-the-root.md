# Under `uv run`, a mesh on Ray never started, and its holder read the whole machine

Kind: hang. State: fixed.

Found by a tester of the connectors.

## How it showed

The mesh failed after 19 s and blamed Ray's head. Its holder outlived the script, reading `/dev/urandom`. 212931b did not have it.

## Cause

The holder goes to `/` before it joins Ray, so that no actor imports from a shared folder. And Ray, when it finds `uv run` among a process's ancestors, packs up the current folder to upload it.

## Fix

That is turned off for the holder, and for the Ray of `skerry node`.

## Cost

Ray no longer makes a `uv` project's environment on its machines for us. They must have Skerry installed, as clusters.md says.

## Tests

`script_that_uv_runs_opens_a_mesh_on_ray` in `tests/cluster/cases_clusters.py`.
