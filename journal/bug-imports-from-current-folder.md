# A file that a colleague left in the current folder ran as me

Kind: security. State: fixed.

## How it showed

`skerry up` ran Bob's `click.py` as Ann, and a node's actors ran his `msgspec.py`. On a Ray cluster of the
lab's own, the actors imported from the analyst's folder in the same way.

## Cause

`skerry up` started its nodes without `-P`. Ray puts the folder where it was joined first on every actor's
path.

## Fix

`skerry up` uses `python_command`. A node starts Ray and its gateway in `/`, and a holder goes there before it
joins Ray, unless the library itself is in the current folder.

## Cost

None.

## Tests

`tests/cluster/cases_security.py`: `skerry_up_imports_nothing_from_the_current_folder`,
`skerry_node_imports_nothing_from_the_current_folder`,
`rays_errors_are_not_unpickled_and_its_actors_ignore_the_current_folder`.
