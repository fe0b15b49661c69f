# A recovery took more memory than its limit, and blamed a full disk on the sources

Kind: promise. State: fixed.

Found by the reader who wrote [this review](../readings/waiting-again.md).

## How it showed

New workers were planned for as if they would import no large library, such as flox. And if they could not spill, the mesh said that "a source has gone".

## Cause

The second program of a replay began with no libraries, and took every `StoreError` for a file's.

## Fix

It begins with the job's libraries. An error of spill is marked as such, and the refusal, or the warning of a mesh that recovers by itself, gives the real cause.

## Cost

A replay leaves room for all the job's imports from its first step, so it may spill a little sooner. If that leaves it no way to fit, it tries without.

## Tests

`tests/driver/recovery/test_replay.py`: the three whose names begin `test_a_replay`.
