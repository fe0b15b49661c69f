# What four testers found at e6a87bc

Four models that had written none of the code spent an hour each on the real system. They were given the promises and the known bugs, and nobody's view of what was safe.
Each find was repeated, and passed with its trigger left out. Each has its own entry, which says who found it. Others then tried to break each fix; see the readings in [the index](README.md#bugs).

| Part | Finds | What was run beside the reading |
|---|---|---|
| The core | 8 | About 7,900 operations of xarray's under 653 cancels and kills, 14,900 calls of NumPy's, and 6,869 operations with threads, spill and saves under 274 faults |
| Files and connectors | 10 | 983 histories of writes and reads beside xarray, 470 streaming jobs, 3,650 expressions, 73 rounds of faults on MPI and 11 on Ray, and 2,640 writes of regions at once |
| The operator's tools | 15 | About 3,000 checked requests under 131 upgrades, rollbacks, wipes, backups, restores and repairs; and pre-emption, requeues and 12 time limits on real Slurm |
| [The promises](promise-checks.md) | 2 | 19,400 calls under 1,010 faults |

Nearly all came from reading the code and then trying the likeliest way. The random runs found few. Most are in 212931b too, so earlier readings had missed them.

## Two tests that were wrong

- `test_a_short_campaign_keeps_every_promise` failed once, with three faults where it counted on two. Its pause had come while the driver was between two sets of workers, and had hit nothing.
  The lane rightly went on until two had hit, but with the first harm again. The test now has a harm dealt again if it misses, and requires that exactly those two hit, in order.
- `test_the_tools_of_the_store_wait_for_a_head_that_pauses` came with the second of two fixes for one bug, which was dropped. It now expects the first one's words for a cluster that has gone.

A second reader, who wrote neither change, found that both tests were wrong, and that each replacement is as strict.

- The record shows that the driver had closed its mesh 1.0 s before the pause, and named its new workers 0.3 s after it. No promise was at stake.
  The new assertion also checks which harms hit and in what order, the checker still reads the whole record, and a harm that misses four times fails the test.
- The store's tool must still wait out the pause, and exit with 1 once the cluster has gone. The words that are now expected name the address too.
- But the change to the lane reached `--only` as well, so a recorded seed would have dealt other harms after a miss. It also went by the latest blow, so a second fault that missed had the first dealt again though that had hit.
  Now only the short campaign asks for more `tries`, and only the harm that was dealt counts. `tries` is no field of `Plan`, whose text seeds the lane.
  Every other run, and one in which nothing misses, has the limits, timing, harms and random numbers that it had before.

A third, `test_no_worker_waits_for_a_silent_disk_to_time_out`, paused a disk that in one save of three nobody needed. It now picks one from the save's homes.
A second reader found its workload and its assertions unchanged. [A bug of the library's](bugs/load-waits-out-a-silent-disk.md) can still fail it, rarely.

## Leads that were tried

- `equals` against an array of objects was wrong, and [is fixed](bugs/equality-with-dask-is-false.md).
- A grouped `any` of NaN is True for us, as it is in xarray without flox. flox gives False for NumPy's arrays.
- xarray's median of `float32` is `float32` for us, as NumPy's is. With NumPy's arrays it was `float64` here, probably through numbagg.
- `nanpercentile(axis=())` with a 2-D `q` puts the dimensions of `q` first for us. NumPy 2.4 parts them, against its own documentation.

## Leads that nobody has followed up

None of these has been repeated or traced, so none has a test.

- Differences from NumPy or xarray: overflow in a grouped `prod`, which a small trial did not show, and three calls of Dask's. Of 43 histories that differed, most were xarray's own refusals or encodings of dates, but not all were traced.
- `to_netcdf(mode="a")` over an `int32` variable of durations wraps in silence, as it does with Dask. An HDF5 virtual dataset whose source has gone reads as the fill value.
- Writes through `simplecache::` and `filecache::` raise. One dry run gave 106 MB read against a real 90.
- `np.insert` of many values and `np.unique(axis=)` of long slices take an operation for each element, and look hung. `bfill` and `cumprod` took over a minute on 223 MiB that spilled.
- `verify` passes over stale removals and stale lists of readers. A server of 212931b does not repair saves of unevenly cut arrays.
- The checkpoint before a time limit is tried only once. A repeated `--job prologue=` keeps only the last.
- Twice a driver that had been stopped with SIGSTOP in the background died, for no known reason.

Not tried: the units in `deploy/`, KubeRay, cuts of the network under MPI, and any real NFS, Lustre or S3.

## A test that failed by chance

CI failed e7555b1 in `test_a_file_is_told_the_running_line_and_how_far_it_has_got`. A fixture of `test_lost_disks.py` runs the command line in its own process, which lowers the log's level.
That was undone after each test, but not after a module's fixture, so progress went to the log if that file had come first in the same process. The two in that order failed every time.
The level is now undone around a test's set-up too. The test itself is unchanged.

All the tests but the `measured` ones and the expected failures were then run with their files in a shuffled order, on an overloaded machine, noting what each left changed in its process.
No other failed for its order. One did fail, `test_drivers_that_hang_up_at_once_leave_no_core_reserved`, because something sent SIGKILL to Ray's server. The sender was not found.
Process numbers were being reused every 20 s, and others were testing faults on that machine. The random programs could kill a dead worker's number, and now check that it is still theirs.

# A second round of testers, at e7555b1

Three more spent about 50 minutes each, on the same terms.

| Part | Finds | What was run beside the reading |
|---|---|---|
| The core | 9 | 4,375 fused formulas and about 1,100 other calls against one process, 400 pipelines under 158 kills and 320 cancels, 834 compared across memory limits, and 894 steps under 683 faults. About 780 more pipelines were largely masked, by the harness or by one of the finds |
| Files and connectors | 12 | About 1,200 histories and large writes, 920 writes under 41 faults, 10,944 requests to S3 under 415, about 4,100 writes by three writers at once under 46, and 810 across Slurm's time limits |
| The operator's tools, and [the promises](promise-checks.md) | 12 | See that record |

Again the runs under load showed no lost data and no wrong value, and nearly every find came from reading the code. Five were made by this round's earlier fixes.
Each batch of fixes was then given to another tester, and most of those found a bug that the fix had made. **So the list has not converged, and more testers would find more.**

## A lead that was tried

`sk.open_netcdf` and `sk.open_zarr` do not always decode as xarray does. Of 1,440 combinations of dtype and attributes, 152 differed, and those that were looked at were of two kinds.
With an integer `scale_factor` alone, xarray casts the data to that integer, which can truncate or wrap it, and we give floats. And xarray misses a `missing_value` that is stored in another precision or signedness than the data, which we mask.
Ours are the values that the file means, so nothing was changed. Datasets that xarray opens are decoded by its own rules.

## Leads that nobody has followed up

- `resample().median()` from Zarr took 56 s under a limit of 6 MiB. A loop over 3,000 rows of a file, 1,500 nested views with writes, and a grouped quantile of rolling windows each took over 25 s.
- `np.power` of integers with `where=` raises for elements that are masked out. `csv.register_dialect`, and attributes that are set on a pandas object, do not reach the workers.
- A 64-bit `_Unsigned` variable can be called replaced. With Slurm's `PrivateData`, `spares=1` needed `ntasks-per-node`.
- On S3, a write of a subgroup through a store object may leave its parent's consolidated metadata stale. That is from reading only.

Not tried: s3fs and HTTP stores, which are not installed here.

# A third round of testers, at 77776d9e

Three more spent about 50 minutes each, on the same terms.

| Part | Finds | What was run beside the reading |
|---|---|---|
| The core | 6 | 6,646 operations under 82 kills, 35 pauses and 793 cancels; 26,254 under 25,430 signals; 8,714 calls on odd layouts; and 4,029 writes from four threads |
| Files and connectors | 5 | 1,222 chains of analysis, 268 of them under 125 faults; 356 writes under 224 faults; and 565 writes of regions at once under 42 |
| The operator's tools, and [the promises](promise-checks.md) | 4 | 13,747 calls under 656 faults, 53 of them power cuts |

The runs under load again showed no lost data and no wrong value. But the readings found four ways to lose data and six wrong answers, most of them in plain use and nearly all in 212931b too.
One of those, the grouped `any` of NaN, is [the difference from flox](bugs/grouped-any-of-gaps.md) that is described above, and was left. Several of the fixes again made bugs, which their own testers found. **The list has still not converged.**

## Leads that nobody has followed up

- A function that calls `np.load` or holds a `zarr.Array` gets the file's new contents, if that changes before the first read.
- Rapid signals can raise inside the hook of `raise_lost_interrupts`. Only printed noise was seen. `x.T + x` raises for over 32 dimensions. A few results of no dimensions count as scalars where NumPy's are arrays.
- Servers that list the disks in different orders may all leave the repairing to another. Pins may lapse under a live reader if the servers are down for over a week. Both are from reading only.

Not tried: Icechunk, a Dask `Client`, NetCDF on S3, MPI, and an upgrade of a whole cluster of nodes.

## Another test that failed by chance

`test_a_cut_that_only_mpi_sees` failed once at 97d4582c, before it had cut anything. It expected MPI to listen on one port, but MPI listens on IPv4 and on IPv6, and the two numbers can differ.
With one IPv6 port taken beforehand it failed in the same way. It now looks only at IPv4, and passes then too. A second reader found that the test was wrong and is as strict, since its rules and MPI's links were only ever IPv4.
