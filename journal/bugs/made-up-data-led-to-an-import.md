# An import that only made-up data led to changed a module's constant

Kind: wrong. State: fixed.

Found by a model tester, as a lead.

## How it showed, and why

A function imported a module only for small values, and that module set another's constant. The trial for a dtype took that branch, and a first import [meets the real modules](trial-fills-a-modules-cache.md). From then on the function gave 0 for 40.

## Fix

The trial raises if such an import has changed anything that was sent with the function (`Trial._loading` in shipping/snapshots.py). It may still add entries to a collection, as a plug-in does to a registry.

Cost: it raises even if the real data would have led to the import too, and even if the change only fills a global that was None, or loads a lazy dataset. Those cannot be told from a setting. Importing the module in the script mends that.

## Tests

`tests/shipping/test_first_imports.py`: `test_it_is_refused_if_it_changes_a_constant` and `test_it_may_add_to_any_collection`.
