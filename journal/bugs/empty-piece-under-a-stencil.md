# An empty piece under a stencil ended the mesh

Kind: crash. State: fixed.

Found by the outside check of 212931b.

## How it showed

A stencil over a `concat` with an empty, computed piece failed every worker with "no handler for Patches".

## Cause

A term of few elements runs alone, and an empty one always counted as that. `Patches` can run only within a stage.

## Fix

`Term.become` makes every `Patches` a view, so no caller has to remember to.

## Cost

None.

## Tests

`tests/driver/cases_core.py`: `an_empty_piece_under_a_stencil_ends_the_mesh`.
