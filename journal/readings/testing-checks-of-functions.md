# Testing five new checks of users' functions

A model tester ran ordinary jobs of 64 MB on a shared machine, and ran each one that failed again at fb21632b.

| Check | What was run | What was found |
|---|---|---|
| A declared module's values | 21 small modules with counters, caches and settings | 12 harmless ones were newly refused: a thread count, a scratch folder on one worker, the current folder, a flag for printing, a warn-once flag, three counters, a lazy table, a global named `mean`, a plot's setting and a log's level |
| | 14 packages that are not listed, after some use | astropy, SymPy and loguru were newly refused, for a cached hash and two counters |
| | A nested list of 180 by 360, and of 720 by 1,440 | A call took 1.8 s for 0.1 s, and 13 s for 0.05 s |
| Late imports | A file of settings loaded by its path | [A new wrong answer](../bugs/settings-loaded-as-a-module-went-unwatched.md), now fixed |
| | 12 packages that are not listed, and 11 small modules | astropy was newly refused, since it looks for its settings. So were modules that test for a file of settings, resolve a path or look for a program |
| The current folder | Workers with homes of their own | Every function was refused if the script's home had a notebook |
| | A shared folder on stand-in machines | 60 calls passed while the script made and removed files. 4 of 150 were refused while a thread kept replacing one |
| Writers in a trial | Reading, writing to memory, subclasses, a thread, and a trial that raises | Nothing |
| Home folders | numpy_groupies, flox, Pint, Zarr, Dask, pyproj and Matplotlib in an empty home | Nothing |

61 tests that include the new ones gave the same outcomes in three runs on oversubscribed cores. NFS, recoveries and packages that are not installed were not tried.
