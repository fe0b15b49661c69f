# Suspects and ledger rows on the memory limit

| Row | Verdict | Evidence |
|---|---|---|
| Under spill, a file job passed its limit by 91 MiB | Real, and fixed as far as we can reproduce it | With the pager stopped, `load` into spill grew a worker by 162 MiB under a limit of 16, and now by 49. Reading Zarr and NetCDF, saving and writing grow it by 46 to 62. The job itself was not kept. [The bug](bugs/routing-never-trims-spill.md) |
| So did a `bincount`, by 75 | Real and fixed | Scattered counts mapped the whole result, and a histogram's totals were made in memory though planned on disk. The same bug |
| A dry run counts 76 shares for `ffill` of 40 long lines | The count is right, and was even a little low | Whole lines go to 40 of the 512 workers, which is 12.8 shares, and the function's copies and temporaries take five times that. It is refused beforehand if that does not fit, like any function of whole lines. A scan along the split axis would be leaner, but would lay its result out otherwise, and so change later sums' bits |
| And 4 shards for `coarsen` or `xr.corr` with few time steps | Not reproduced | At 3 TB on 16x32, with 4, 40 and 2,500 time steps, they take 1.0 to 2.0 shares, their operand included |
| `hanning`, `kaiser` and `geomspace` are built whole on the driver | Real and fixed | Beyond a million points, workers make them and the other tapers, with NumPy's bits. A `geomspace` that is complex, or not of doubles, is still made on the driver |
| The driver's room ignores its control group | Real and fixed | A read is refused if it passes the group's limit, less the driver's own memory. The test stands in for the group, and other processes in it are not counted |
| Random programs' chunks are capped at 300,000 elements | Cap lifted | It hid [the join's refusal](bugs/join-refused-for-its-chunk.md), and a read that counted its block both as a buffer and in its spilled result. A chunk must still be decoded whole, so one of over 12 MiB is refused under a tiny limit. The harness excuses just that: the refused step is a read, a write, a transform or a user's function, and its own buffers pass the limit by 24 MiB. For a read or a write, the program's files must really have such a chunk. Seed 41000078 showed that the refusal blamed another step, and asked for 170 times the limit; it now names the step that spill cannot help |
| Their lines are capped at 60,000 | Cap lifted | With the same excuse |
| Lines with masks, `unique` or `nonzero` are left out of the checks of refusals | Put back | They are planned in the checks of refusals and of more room, and are left out only where counts must agree |
| Their memory is never `VmHWM` | Added | Each run beside a dry run checks it. But their shards are small beside the margin of 64 MiB, so the real check is `tests/plan/test_limit.py`. [What it caught](bugs/workspaces-not-counted.md) |
| The excuse for a transform's workspace | Narrowed | The refused step must be the transform |
| Seven fail as a kill comes just before a chunk is deleted | The harness is mended | It waits for the recovery if a later line spoils a file |
| 46 differ from their dry runs, and 20 are refused under a larger limit | Partly replayed | Seeds 31000041, 31000362 and 24400212 pass, though lifting the caps may have changed what they draw. The other seeds were not kept. Seed 42000021 showed a cause of the differences in spill: a real run checkpoints small arrays, by the clock or at a save, and one that came from a file is then spilled rather than read again. A dry run has no checkpoints, so the run beside it now takes none. Only 353 new programs have run with the caps lifted, and the two seeds named here were all that failed. That is too few to say that `make programs` no longer fails by chance |
