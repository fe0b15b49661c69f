# The promises, after steps gained maps

**Problem.** The scheduler, the compiler and the writers of files were rewritten, and a lost machine
can now be [mended](mending.md) alone. `make chaos` wrote one small file and looked at it only if the write
returned. It read every load whole. Each of its meshes ran a `local_map` at once, which rules out mending.
And it would have passed if some job had always been refused. This check was made by a model that wrote
none of the library.

## What is promised, and what checks it

The names are functions of `tests/chaos/checker.py`. "Not checked" means not by the campaign's record;
most of those have tests of their own, which this entry does not vouch for.

| Promise | Made in | In the record |
|---|---|---|
| A value equals NumPy's, or is within the tolerance; no partial is seen | README | `right` |
| A selection of a lazy load gives those elements | data.md, saving.md | `right` and `saved`, of the job `select` (new) |
| A selection decodes only its own chunks | data.md | Not checked |
| The same bits on the same mesh shape, under any transport or memory limit | README, memory.md | `repeatable`, for the main job. `right`, for each random program run twice |
| The same bits with or without fusion, or on mixed processors | README | Not checked |
| A save that returned is never lost; one that did not leaves a whole version; a stale disk gives no answer | README, saving.md | `saved`. When a machine is lost, each driver must manage some load, and every name is verified only at the end |
| A save loads on a mesh of another shape | README | `right`: the drivers' shapes differ |
| A load outlasts its name | saving.md | `right`, `recovers` |
| A save is possible with one disk of three lost | saving.md | Not checked: any refusal of a save during a harmful fault is accepted |
| Owners, sharing and quotas | saving.md | Not checked |
| Closing leaves no pin or checkpoint | recovery.md | `leaves_nothing`, but not in S3. Spill files are not checked |
| A write of a file that returns is all there | data.md | `written` (new) |
| A failed write leaves no new file that opens, and each element of an `r+` target old or right | data.md | `written` (new), for Zarr in a local folder |
| A failed overwrite leaves the old array, or a whole draft | data.md | `written` (new) |
| A damaged source chunk raises `StoreError`, and harms nothing else | data.md | `written` (new), `no_false_alarm`, `recovers` |
| The same for appends, NetCDF, `mode="w"`, consolidated metadata, object stores, and a target that is its own source | data.md | Not checked |
| A source that changes after opening raises | data.md | Not checked |
| An error within 30 s, and every worker gone by then | README, failures.md | `never_hangs`. A call that recovers has 120 s. Ranks are seen to end, not to raise |
| A failed mesh returns no array | failures.md | `failed_is_silent` |
| Short pauses, Ctrl-C and others' mishaps fail nothing | failures.md | `no_false_alarm` |
| Cancelled work stops within 10 s; a jump of the clock or the loss of Slurm's controller does no harm | failures.md | Not checked |
| Ranks that order their collectives differently fail at once | local-map.md | Not checked |
| Bytes damaged on a link or in spill never become a value; a full spill disk costs one result | failures.md, memory.md | Not checked |
| Live arrays come back bit for bit, and under `"recover"` the program sees no failure | recovery.md | `right`, `recovers` |
| One lost machine is replaced alone | recovery.md | `right`, and `unreached` (new) demands one such mending. Nothing demands it of each fault |
| A link that comes back costs no worker; a job outlives its time limit; periodic checkpoints | recovery.md, slurm.md | Not checked |
| A mesh that gives up its workers carries on | recovery.md | `right`, after `release` |
| A redistribution peaks under 1.5 shards, or adds 1.1 | README, memory.md | `bounded`, on drivers that do not spill |
| Other operations keep their bounds, and `memory_limit` holds | memory.md | Not checked, but for the refusal of `too_big` |

## What was added

No old check, limit or deadline changed, which a second reader confirmed. The new jobs take about an eighth of the draw.

- **`write_file`** opens a Zarr array of 8 MB, does one of five analyses, and writes the result: new or over an old array with
  `sk.to_zarr`, and new or `r+` with xarray. A third of the sources have a flipped bit or a short chunk. The zarr package
  reads the target at once, and again at the lane's end if the write failed. In a `files` lane most jobs are these, and each fault waits for one.
  There is one allowance, which is counted: Ctrl-C or the driver's death may come when the file is already whole and right.
- **`select`** loads a name and reads two of eight selections of it, or of formulas of it, before anything has read the whole.
- **`mending` and `cluster-mending` lanes,** whose recovering drivers avoid what rules out a mending. So their counts come from a workload that
  was chosen to allow it. A mending counts as finished when a later call has read a value before any other recovery.
- **`unreached`** fails a long campaign in which some job, or some sort of write that was tried, never succeeded.

Each was shown a bug, planted in a copy of the library. `test_checker.py` has planted records too.

| The bug | Reports |
|---|---|
| Writers ignore an error in their operands | 7 of `written`, for wrong elements in an `r+` target |
| `to_zarr` writes its metadata first, in the same copy | 8 of `written`, for a new file that opened |
| A narrowed load forgets where its elements lie | 4 of `right`, in `select`. That copy had the next bug too; with no fault, this one made 13 of 40 selections wrong |
| A successor's uploads are off by one, and its messages are not compared | 4 of `right`, in the mended driver |
| No mesh is ever mended | `unreached` |

## Found

**One damaged chunk could stop a whole mesh from recovering.** If a worker died while the program held a value made from
an undecodable chunk, the recovery refused, "as a source has gone", though the file was as it had been. Without the death, only that value raised.
The replay took any `OSError` among its values for a changed file. No value was wrong. The first `files` lane met it twice, in a campaign of 16 faults. `c27e080` fixes it.

**Mendings often give way to a full restart,** which costs time only. A successor repeats every load since the workers started.

| The recovering drivers | Mendings begun | Finished |
|---|---|---|
| No `local_map` and no failing step | 1 | 0 |
| And a large array that no save covers | 9 | 1 |
| And no load of a name that is saved over | 9 | 4 |

These were short runs of 12 to 16 kills and pauses, and the first shared its faults with another lane. A script confirmed two causes. A job that has
loaded a name and then saved over it is not mended, though that is how a job usually saves its state. Nor, on stand-in machines, was the
second lost machine of a job that had loaded anything. We infer that its loads still had the first lost disk's old address.

**A gap in the new harness.** A trial at `41c44da` (`--lanes files mending --faults 40`, seed 331827, 42 faults) gave two reports. One was that
nobody had looked at a target, whose driver was killed just after the write. The lane now looks at those too. The other was
that so short a run had never drawn `release`.

**A lease that stayed for good.** The short campaign once left a lease's empty file in the store. Repair never removed the lease of a
current version, as a hand-made one showed. That this was the cause is inferred, as the record was gone. `1679729` fixes it.

## The campaigns

All ran on one computer, with new seeds, and none was run again. Each is `python -m tests.chaos.campaign --lanes ... --faults N`.

| Commit | Lanes | N | Seed | Struck | Violations |
|---|---|---|---|---|---|
| `e064086`, a trial, before the branch was rebased | `slurm local` | 60 | 147998 | 62 | 0 |
| `05c1d80` | `local local local local files files mending mpi s3 cluster cluster-mending cluster-mpi slurm` | 300 | 192759 | 315 | 0 |
| `f8f3867` | `local local local files files mending` | 50 | 872150 | 58 | 0 |
| `45db857`, after the last change, and run by its author | the same | 40 | 530917 | 47 | 0 |

The large one had 16 cores, and the computer's load reached 188. Of its faults, 69 fell on top of another, and 5 more missed.
Every driver was told within 22.5 s, the last worker ended after 24.6 s, and the longest of 14,990 calls took 52 s.

| What | Count |
|---|---|
| `save`, `update`; `load`, `hold`, `select` | 1,278 and 286; 4,888, 361 and 490 |
| Random programs, small and big; main jobs | 1,445 and 224; 61 |
| `advance`, `step`, `partials`, `too_big`, `redistribution` | 1,254, 1,042, 381, 221 and 62 |
| `open`, `settle`, `release`, `close`, `give_up`; each of `recover`, `read` and `review` | 71, 119, 38, 44 and 2; 88 |
| Writes that returned; that refused a damaged source | 1,126; 519 |
| Writes that a fault struck: recovered, Ctrl-C, `MeshError`, driver killed | 38, 18, 13 and 5 |
| Calls that recovered unasked; mendings begun, and finished | 277; 23 and 7 |
| Errors that the checker accepts: `NotSavedError`, Ctrl-C, `MeshError`, `StoreError` | 261, 206, 183 and 164 |
| Excuses: a transform's workspace; a write cut short when already whole | 0; 0 |

**The aim was missed.** It was 1,500 faults on one computer after the last change, and 60 on 16 real machines. Four changes to the library came after
the large campaign, and only the 47 faults came after them all. The campaign of 58 had 2,637 calls, 437 finished writes or refusals of a damaged source,
6 mendings of which 1 finished, and no excuse. None of these ran on real machines.
