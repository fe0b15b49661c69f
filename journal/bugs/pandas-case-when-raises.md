# pandas's `case_when` raised once a mesh had opened

Kind: crash. State: fixed.

Found by the reader who wrote [this review](../readings/wrappers-of-pandas.md), by running pandas's own tests beside a mesh.

## How it showed

`column.case_when([(column > 1, 0)])` raised `TypeError` for a column of floats, though none of our arrays was involved. e7555b1 gives the answer.

## Cause

[A new wrapper](pandas-misses-gaps-among-scalars.md) took its first argument only by position, and `case_when` passes it by name.

## Fix

The wrapper passes on whatever it is given. It costs nothing.

## Tests

`tests/api/cases_values.py`: `the_case_when_of_pandas_takes_a_number_once_a_mesh_has_opened`.
