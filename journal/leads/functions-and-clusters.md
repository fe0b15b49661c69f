# Leads on functions, dry runs and clusters

A model followed these up. "Read" means that the code or the page was read, and nothing was run.

| Lead | Outcome |
|---|---|
| A file is rewritten during every block of one worker | [Partly fixed](../bugs/file-rewritten-during-every-block.md) |
| Arrow's `OSFile` and `CSVWriter` in a dry run | [Fixed](../bugs/dry-run-let-arrows-classes-overwrite.md) |
| A guest's `fetch` dials any address | [Fixed](../bugs/guest-names-a-fetchs-sources.md) |
| `mem` and `mem-per-cpu` in two files | [Fixed](../bugs/two-ways-of-asking-slurm-for-memory.md) |
| A `resume=` record has digests of the files that functions read | Read. That module is gone, as a user's function now has no key |
| Workers' versions of zarr, netCDF4 or pandas | Read. They are compared, by cluster/numerics.py |
| The audit's copy resets loggers' levels | Read. Only a worker now sets them |
| `memory_of` matches a job's name | Read. It now matches only at the start of Slurm's own line |
| K32: withdrawing a certificate, filling the store, ending a silent save | Read. docs/own-disks.md states each as a limit. None reads, changes or removes a save that has returned, which is what P67 promises. Revocation and quotas would be features |
| An input that the function has once written is no longer watched | [Reproduced, and partly fixed](../bugs/anothers-change-passed-for-the-functions.md) |
| A stored result's blocks read two versions of a SQLite file | Run, and true. A stored result is not traced, and docs/numpy-functions.md promises this only for files that Python opens |
| An explained job opens the array that it has replaced | [Reproduced, and open](../bugs/explained-job-opens-the-old-array.md) |
| An explanation passes a save with no store, and a write over an existing array | Run, and true. It plans the write, and does not foretell the real run's error |
| A queueing mesh was passed by a younger one | Read. `turns.py` allows that for 10 s, or while the older could not start soon |
| SciPy 1.15 on one machine raises `KeyError` | Read. Workers' versions of SciPy are now compared |
