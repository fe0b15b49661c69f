# Our scalars are read at each entrance to a table

**Problem.** pandas knows only Python's and NumPy's scalars. One of ours that gets into a column is an object there, among which pandas sees no NaN.
The earlier wrappers covered the choice of a dtype, and so missed every column that was told to hold objects, and every assignment. `table.loc[k, "a"] = x.mean()` on an empty table is ordinary.

**How it was measured.** 90 ways to make or change a table, each with floats, integers and dates, against the same with NumPy's scalars. NumPy's raise in one of the 270.

| | Same | Holds our scalars | Differs otherwise | Raises |
|---|---|---|---|---|
| Before | 155 | 66 | 7 | 41 |
| Reading at the entrances | 265 | 0 | 0 | 4 |

Three of the seven were a kind that nobody had seen: `where` and `clip` call `np.where`, which NumPy passes on to us, so that a whole array of ours became the column.

**Options.**

- *Eager scalars* would end the whole kind, but make every `x - x.mean()` wait, and stop dry runs there. Not built.
- *Wrapping the test for gaps* was tried in an outside study. It left `rank` and grouped sums wrong.
- *Reading at the entrances* was chosen. There are two short wrappers, one for arguments and one for results, over ten functions. They replace two earlier ones.

**Cost,** in any script that has opened a mesh, as the least of five runs on a busy machine. `s + 1` on 100 numbers takes 54 microseconds against 31 to 38, and a column of a million strings as objects 37 ms against 12 to 20.
More of pandas's warnings [name our wrapper](bugs/pandas-warnings-name-our-wrapper.md).

**Left.** `case_when`, and `t[["a", "b"]] = [date, date]`, raise. The functions are private, so `tests/api/adapters/test_pandas.py` keeps the matrix.

[Its reader](readings/keeping.md) added arrays of no dimensions, and a refusal to find gaps in a dry run's table.
