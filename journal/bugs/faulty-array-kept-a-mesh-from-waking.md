# One array with an error kept a released mesh from coming back

Kind: promise. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed, and why

An array that carries an error has no checkpoint, and is computed again. If its file had gone meanwhile, every sound array raised `MeshError` too.

## Fix

Waking leaves such an array out, as an automatic recovery does. It alone raises when it is used.

## Tests

The two `..._does_not_keep_a_released_mesh_from_coming_back` in `tests/driver/recovery/cases_releases.py`.
