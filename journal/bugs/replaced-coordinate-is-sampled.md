# A large coordinate that `map_blocks` replaces was taken from the first blocks

Kind: wrong. State: partly fixed.

Found by the model that fixed the same fault for new coordinates, which a model tester had found.

## How it showed, and why

The input had a coordinate without time, and the function replaced it with a reduction over time. If the copies for all blocks would have had over a million elements, or the input streamed from a file, only the first two blocks were compared. Where those agreed, their value stood for all.
A count over time that replaced such a variable was missed at any size, since it is the same in all whole blocks. Any variable that came in without the dimension was taken to be passed along.

## Options

| Option | What became of it |
|---|---|
| Compare every block's copy | Not built. It would run the function over the whole archive again for each map of latitudes |
| Compare the first blocks' values with the input's | Not built. In the case they are equal |
| Mark the input by its dtype's metadata | Tried. `c + block.sum("time")` keeps the mark |
| Ask whether the result has the very same array | Tried. `block.copy()` and `rolling` would count as replacing every coordinate |
| **Mark the array, and let only its views and deep copies have the mark** | Chosen |

## Fix

A variable is passed along only if the result still has the marked array. The trial on empty arrays tells that, or one call on the first block if there is a template. The marked array is read-only, and if the function fails on it, every shared variable counts as replaced.
A replaced one is checked on two blocks joined, as a new one is. If its value comes from the first blocks, every block also gives a digest of it, which takes no room. Digests that differ raise when the variable is read.

A function that replaces a variable only in some blocks, by a test of their values, is judged by that one call. With `pure=False` no blocks are joined, so a count still stands, as with Dask.

A model tester found that the marked class reached the result's attributes, if the function computed one from a shared variable. Arithmetic on it now gives plain arrays and numbers.

## What is still wrong

A model tester found that a function which begins `if not block.size: return block` passes everything along in the trial, so that with no template a count is still one block's.
Asking the first block in every call would mend that, at the price of a wait. It has not been tried. `a_replaced_coordinate_is_seen_though_the_function_skips_empty_blocks` shows it.

## Cost

With a template and a shared variable, the call waits for one block. Reading a large coordinate that the function has changed, as by adding 360, takes a pass over all blocks. One that is passed along costs what it did.
On a shared machine, with 300 MB streamed by three workers, the call and the reading of all coordinates took these times, once each:

| Function | Before | After |
|---|---|---|
| Passes all along, with a template | 1.4 s | 2.3 s |
| Copies the block, with a template | 2.2 s | 2.6 s |
| Adds 360 to a map of longitudes | 1.7 s | 2.0 s |

## Tests

`tests/integrations/test_replaced_variables.py`, and `a_large_coordinate_that_is_replaced_is_not_taken_from_the_first_blocks` in `tests/integrations/cases_shown_blocks.py`.
