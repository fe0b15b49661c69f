# `verify` passes a voter that has lost its manifests

Kind: promise. State: open.

Found by `make history`, in the world `racks` with seed 820106. 12385896 has the same code.

## How it showed, and why

All 24 manifests of one disk were deleted, and `skerry store verify` exited with 0. No save was lost, and `repair` put the copies back.

`manifest_risk`, in `io/store/versions.py`, always reports a damaged copy. It reports a missing one only if fewer machines than `copies`, or only one rack, still have the manifest.
So the promised redundancy is checked, but the spare copies on the other voters are not.

No fix has been tried, as it was found after the library's last change. To report every missing copy would also fail a store whose voter was only away during a save.

## Still failing

`verify_fails_if_a_voter_has_lost_its_manifests`, in `tests/io/store/cases_spare_manifests.py`.
