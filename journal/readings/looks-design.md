# A reading of the fixes to looks, persisting, stale files and damaged spill

Read: `driver/looks.py`, `driver/look_files.py`, `api/adapters/dry_writing.py`, `ops/conservation.py`, and the changes to
`recovery/copies.py`, `policy.py`, `cancelling.py`, `replay.py`, `xarray_files.py` and the stamps of `io/formats/base.py`.

## What held

- 49 persisted arrays came back from the driver's disk with the same bits and placements, through two recoveries and without their
  files. They were of five dtypes, and uneven, empty, transposed, replicated, sliced, flattened or summed.
- Arrays that a recovery had left out were asked for 300 times, 125 of them cut by Ctrl-C, with their Zarr or NetCDF source away or
  replaced. None gave a wrong value, and all were right once the file was back.
- Sorts, `unique` and selections of spilled random bits, NaN and -0.0 raised no false alarm in nine dtypes.
- 26 kinds of packed, masked and dated variable were opened with three engines and eight sets of options, and chunked in five ways.
  The only false alarm is the one that [its entry](../bugs/stale-description.md) gives as a cost.
- In a look, git, a compiler, tar, asyncio's programs, sqlite, shelve, joblib's cache, h5py, Matplotlib and Numba work as they did.

## What broke

All are in [the entry on looks](../bugs/looking-writes.md) and [that on spill](../bugs/spill-damaged-meanwhile.md).

- A backup was pretended, or removed as the look ended, while another program really wrote over the original. Fixed.
- A look removed or wrote over what a real job had put in a folder that the look had made. Fixed.
- An explanation removed a download that the job remembered. Fixed, if it came before the job's first write.
- zarr and fsspec wrote to S3. They are refused.
- Spilled long doubles were reported as damaged when they were sorted or indexed. Fixed.
- `bincount` went wrong in the copy of its indices, as well as in its counts. Both are fixed, but most other kernels are still sealed only as they end.
- Left as costs: a block's report does not replace the last one, and `netCDF4.Dataset` is not a class during a look.

## The tests that those fixes changed

- `test_a_look_may_make_its_own_input_in_several_steps` reads within the look, and no longer after it. It is as strict about the writes,
  but gives up that the input stays, which `test_an_explanation_leaves_nothing_new` now forbids.
- Two tests in `test_persist.py` forbid the driver's disk, so that they still reach the same warning and refusal. As strict.
- `test_damage_to_an_operand_that_a_stage_writes_over_never_becomes_a_value` has a second step, `accidents.py` has lost a sleep, and
  `MOST_PATCHES` is lower. Stricter.
- The `drive` of `cases_disks.py` mounts a copy of its image. As strict, and needed: the two power cuts failed without that beside other tests, and passed alone.
- `no_worker_goes_on_writing_once_a_timeout_has_been_raised` waits for chunks in the draft too. As strict.

This reading changed `test_what_another_program_has_moved_among_its_files_is_not_removed`. Its `mv` is now run by a shell that was started
before the look, since the look's own would be stopped. And a file that was moved into the look's folder must now stay wholly unchanged.
