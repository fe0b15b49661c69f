# A script that a Slurm prologue sourced was given the pilot's arguments

Kind: promise. State: fixed.

Found by a tester of the connectors.

## How it showed

A line such as `source ~/miniconda3/bin/activate` failed the mesh. It was shown with a stand-in for conda's script. 212931b does the same.

## Cause

The prologue runs in a shell function that has the pilot's arguments, and `source` passes them on.

## Fix

They are put aside first.

## Cost

None.

## Tests

`a_prologue_sources_a_script` in `tests/cluster/test_slurm.py`.
