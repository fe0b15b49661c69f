# A file that a colleague left in the current folder ran as me

Kind: security. State: fixed.

Found by the outside check of 212931b.

## How it showed

`skerry up` ran Bob's `click.py` as Ann, and a node's actors ran his `msgspec.py`. On a Ray cluster of the
lab's own, the actors imported from the analyst's folder in the same way. So did the process that judges a look's programs, from wherever a notebook had gone since it started.

## Cause

`skerry up` started its nodes without `-P`. Ray puts the folder where it was joined first on every actor's
path. The judge was given the script's `sys.path`, and imported afresh what the script had long had.

## Fix

`skerry up` uses `python_command`. A node starts Ray and its gateway in `/`, and a holder goes there before it
joins Ray, unless the library itself is in the current folder. The judge imports only from the standard library and from ours.

## Cost

None.

## Tests

`tests/cluster/cases_security.py`: `skerry_up_imports_nothing_from_the_current_folder`,
`skerry_node_imports_nothing_from_the_current_folder`, `judge_of_a_look_imports_nothing_from_the_current_folder`,
`rays_errors_are_not_unpickled_and_its_actors_ignore_the_current_folder`.
