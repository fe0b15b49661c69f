# Akima's slopes depend on which lines share a block

Kind: wrong. State: fixed.

Found by the first fresh test of `skerry.scipy`.

SciPy takes the plain mean of two slopes where their weights are under 1e-9 of the largest weight in the whole array. A worker
knows only its block's largest. So a line that is a billion times smaller than another may get Akima's own formula, where SciPy
gives it the mean: 0.7125 for 0.7166, in units of 1e-12. The cure is to give each block the line with the largest weight, as the
rank tests are given a tie. That needs a second copy of SciPy's formula and a wait, and was not built. The class is no longer spread:
it is SciPy's own, which reads a small array and is refused a large one.

`tests/scipy/test_interpolate.py`: `test_akima_of_lines_of_very_different_sizes_is_scipys`.
