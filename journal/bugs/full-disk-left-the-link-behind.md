# A save that filled the disk returned with its link on the old version

Kind: wrong. State: fixed.

Found by a model tester.

## How it showed

Another program filled the disk, but for a block or two, as a save committed. The save returned, and Zarr read the old values at `<store>/<name>`. If nothing pinned the old version, the link led nowhere.

## Cause

A link needs a block. It did not use the ballast that lets a commit through, and every error in moving it was ignored.

## Fix

The link uses the ballast. If it is still left on an older version, or is missing for want of room, the save raises and says that the arrays are saved. The old version stays until the link has left it.

## Cost

None unless a link fails. Then the old version keeps its room until a repair or the next save.

## Tests

`tests/io/store/cases_links_and_pins.py`: `link_is_moved_by_a_save_that_fills_the_disk`, and `test_a_save_says_if_its_link_was_left_behind` in `tests/io/store/test_surroundings.py`.
