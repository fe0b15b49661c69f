# A mesh that opened while its store was out of reach replaced later saves

Kind: lost. State: fixed.

Found by a model tester.

## How it showed

A mesh opened before its store was begun, or while its servers were away. Another script then saved a name, and the first mesh replaced it with no refusal. If the first mesh saved just after the store came back, it was refused, and the error wrongly blamed another script.

## Cause

The mesh went on looking in the background, and took all that it found at last for what had been there at the opening.

## Fix

A mesh looks only as it opens. If that fails, it may save new names and those that it has loaded. Any other save is refused once, keeps its arrays, and says that the store could not be read as the mesh opened.

A later look could be kept only by comparing the dates of saves with the time of the opening, and two machines share no clock.

## Cost

A script that is run again while its store is away is refused once for each name that it replaces without loading. So that a short outage does not cause that, a mesh now waits 4 s for a store in trouble as it opens, where it waited 1 s. A sound store costs nothing.

## Tests

`tests/io/store/cases_leave_to_replace.py`: `mesh_that_opened_before_its_store_was_begun_spares_a_later_save`. In `tests/io/store/test_order.py`, `test_a_mesh_that_opens_in_an_outage_replaces_nothing_until_it_is_told`. The model checker has `test_it_catches_a_late_look_that_passes_for_the_opening`.
