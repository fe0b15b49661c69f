# A table among the packages' own files is not watched

Kind: wrong. State: open.

Found by a model tester of the rule that refuses a function's touches.

## How it shows, and why

A function reads a table in the environment's `share` folder, or in a listed package's cache, and the script changes it between calls. The results are 3, 3 and 3 for 1, 2 and 3. Those folders count as the packages' own, so their use is not refused.
So does a folder in `NUMBA_CACHE_DIR` whose name ends in 40 hexadecimal digits, as Numba's own do.

## What has been fixed

A folder of any listed package's name used to count, in each of `~/.cache`, `~/.config` and `~/.local/share`. That was over 400 folders, of which the packages use few. Users do keep data in the others, such as `~/.cache/fsspec` and `~/.cache/pooch`.
Now 17 count. They were chosen by searching the installed packages' sources, but for Cartopy's, PROJ's, fontconfig's and regionmask's, which were kept as they were. It costs nothing.

## What is still wrong

A table in one of those 17, or in the environment, is not watched. There a package's read of its own file and a function's read of a table are the same system call, on the same kind of path.
Only the file's date or the caller's stack could tell them apart, and [judging by dates failed](ways-past-the-judging-of-files.md). To watch those folders would refuse every function that draws text, changes a datum or compiles with a cache. `pure=False` gives NumPy's answer.

## Tests

In `tests/shipping/cases_packages_places.py`: `table_in_a_listed_packages_own_cache_is_an_input` and `table_in_a_data_folder_with_a_listed_packages_name_is_an_input` pass.
`table_in_a_cache_that_its_package_really_uses_is_an_input` is an expected failure.
