# Reading the fixes to waiting, signals, cancelling and recovery

It covers how a rank stops, the driver's waits and signals, cancelling, recovery, and Slurm's time limits.

## What broke

- [Short batches](../bugs/chain-missed-the-time-limit.md) got the main job refused under a limit that it had kept.
- [A slow NetCDF file](../bugs/driver-did-not-watch-while-busy.md) that kept answering was taken for silent.
- [Breaking into a trial](../bugs/stopping-could-be-caught.md) could leave a fallback in the script's own cache.
- [An error that did not come again](../bugs/error-that-did-not-come-again.md) stopped a recovery.

## What held

- About 2,100 real SIGINTs at random moments of `to_zarr`, xarray's two writers, saves, loads, opens, `persist`,
  functions, `local_map` and long chains, and 33 more in `release` and xarray's opening. Each target was old or new,
  and the next call was right. Six times, a NetCDF write left an empty `.skerry-draft-…` folder, or one with an empty file.
- 127 cancellations of functions that use SciPy, pandas, xarray and files, on the same workers throughout.
- The main job's bits, with batches of at most 9, 32 and 64 calls.
- An argument on a real mesh, within `explain` and a dry run. Three nested `held_back` blocks with two signals.
- A Zarr store that takes 7 s for each request.

Once, under load, a stand-in disk's server vanished with no message during the first save of
`test_ctrl_c_as_a_load_starts_its_threads_is_still_ctrl_c`, before any signal. The save said so. No cause was found.

## The tests that were changed

- `ctrl_c_in_wait_leaves_the_meshs_lock_held` was wrong as first written. Its sweep ends by interrupting the `__exit__` of
  its own `signal_at`, outside its `try`, so it fails even if `wait` does nothing. A library could pass only by swallowing
  that Ctrl-C, or by padding `wait` with 100 such moments. The new form tries the same moments and fails at 212931b.
- `test_a_scalar_with_no_value_says_why` had required that a failure be printed as text. It now requires the error, and
  still checks `repr` and the notebook's form, so it is stricter.
- The test that a `local_map` is not run again passed at 212931b. It now pauses one rank, and fails there.
  The two on silent files hang there.
- Three pass at 212931b, and only guard what already worked: Ctrl-C in a load, a mistake in a collective's arguments,
  and collectives of uneven parts.
