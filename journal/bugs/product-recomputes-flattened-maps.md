# A product computed a formula of flattened maps many times over

Kind: promise. State: fixed.

Found by the random programs, with seed 71001222.

## How it showed

For `rows = x.astype("f8").reshape(37, -1)`, the product `rows @ sign(rows.T)` computed four times as much as its dry run had planned. With maps of 600 by 600 it was 68 times. The values were right. e6a87bc does the same.

## Cause

The formula is computed as the product reads it, which is a few columns of every row at a time. Such a stage usually cuts its tiles to suit its reader.
But after a reshape, a tile needs whole rows of the operand, so the planned tiles were kept. Those were a few long rows, and every read computed all of them.

## Fix

`worker/stages/running.py`. A stage of only views and elementwise steps, none of which is a user's function or can raise, now tries its reader's tiles. It takes them if none needs more than twice its own size of any member.
With maps of 600 by 600, the product took 0.15 s instead of 0.69 s.

## Cost

Such a tile's buffers can be twice as large as those of a stage with no reshape.

## Long rows

Where one row of every map fills a tile, the repeats remained: 68 times for maps of 6 by 60,000. We tried the reader's tiles there too.
That was quicker, but a worker's memory rose by 67 MiB that no plan had counted, as each tile held a whole row of every map.
`driver/passes/roots.py` now stores such a formula, unless memory is too short for it. [The figures](../cliffs.md#formulas-of-flattened-maps) are with the other cliffs.

## Tests

`tests/plan/cases_bounds.py`: `a_product_computes_a_formula_of_flattened_maps_about_once`, and `a_product_computes_a_formula_of_maps_with_long_rows_about_once`.
The program is `tests/programs/wrong/71001222.txt`.
