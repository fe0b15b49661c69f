# A second driver could take the name of a live job

Kind: promise. State: fixed.

Found by [the outside check](../promise-checks.md), as seed 12103.

## How it shows

A second `Mesh(resume=...)` opened while the first was open and healthy, and removed that one's checkpoint as it closed.

## Cause

A checkpoint is committed and then pinned. A newcomer looked only at the pins of the current version, so in between the name seemed free.

## Fix

It looks at the live pins on every version of the name.

## Tests

`test_a_name_is_still_held_between_a_checkpoints_commit_and_its_pin` in `tests/driver/recovery/test_resuming.py`.
