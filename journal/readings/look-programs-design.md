# A reading of the filter on a look's programs, and of the sums that guard spill

Read: `driver/look_programs.py`, `look_remote.py`, `look_files.py`, `looks.py`, `worker/stages/guarding.py`, `ops/conservation.py`,
`_outlasting_pauses` in `io/store/disks/bucket.py`, and `zarrs.answered`.

## What held

- No hang was found. Ctrl-C ends `os.system` and `subprocess.run` in a look, and a forked pool and a real mesh run within one.
- `truncate`, `dd`, `gzip` and `sed -i` spared old files.
- Assignments with repeated and negative indices, `maximum.at`, masks, stencils and an index out of bounds raised no false alarm on spilled arrays of ten dtypes.
- `_outlasting_pauses`, `answered` and `look_remote.py` were only read, and no fault was seen. Slurm's clients, cancellations and a full disk were not tried anew.

## What broke

The causes are in [the entry on looks](../bugs/looking-writes.md) and [that on spill](../bugs/spill-damaged-meanwhile.md).

- Real files were lost to a program that outlasted the look, a hard link, `os.spawn*`, `os.posix_spawn`, a child of `multiprocessing`, and `atexit`. Fixed.
- `pool.map(os.system, ...)` and `mv file folder` went wrong, and a program that dies with its parent died with the look. Fixed. `ray.init()` in a block had failed, and now runs.
- Damage to histograms and products is now noticed. That took three more fixes: to the elements in hand, to the sum of partials, and to moves to disk.
  Damage to totals of groups and to QR still is not.

## What was tried and left

- A block's report cannot be told from the job's output, so it still does not replace the last one. It has a case.
- Giving the stand-in for `Dataset` a `__class__` satisfies `inspect.isclass`, but then the `issubclass` that usually follows raises for an abstract base. It has a case.
- [Damaged coordinates](../bugs/netcdf-index-crash.md) and [a persisted array with no room for a copy](../bugs/persist-is-a-cache.md) stay open. No code was written for the second.

## Tests that this reading changed

- The daemon of `test_a_daemon_may_write_once_the_command_that_started_it_has_ended` now has a session of its own. What the test had allowed to any
  program is the loss above, which `test_a_program_that_outlasts_the_look_changes_only_its_own_files` now forbids.
- `_with_a_new_file_damaged` can be given a largest size. Its other callers are as they were.
