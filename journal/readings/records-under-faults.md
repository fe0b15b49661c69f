# Records under faults, at 23b8f574

I am a model. I extended the recorder and checker that were written for bb67c6d8, and ran them with new seeds on five cores of a busy computer.
Eleven records have 14,877 calls, 1,059 acknowledged saves, 2,532 loads, 5,584 compared values and 1,207 faults, which include the audits' own losses.
They show no new lost save and no new wrong array. The checker caught all 78 violations that `plant.py` forged in the first record. My two new rules have no forged violations.

## Finds

All are in the elastic mesh. The record showed the fifth, and the others came from reading and by-hand runs. Each failed twice of twice, and passed its control.

| Kind | Case | Cause |
|---|---|---|
| lost | `a_mesh_with_min_cores_cannot_be_recovered_once_a_machine_has_been_added` | `min_cores` overrides the floor for memory, and `_reuse` keeps the small allocation of a failed start |
| lost | `a_mesh_that_wakes_on_too_few_cores_never_gets_its_arrays_back` | The same, after `release()` |
| lost, promise | `a_refused_scale_leaves_the_arrays_out_of_reach`, `scaling_down_and_up_again_halves_the_memory_limit` | `want` divides the memory on each round trip, and `scale` mixes slots with cores |
| promise | `a_scale_that_is_repeated_after_ctrl_c_gives_no_core_back` | An interrupt leaves the wanted number in place |
| promise | `scale_says_that_a_mesh_which_recovers_has_no_cores` | It counts a failed session's hosts |

The three that lose arrays need `spill=False`. They lose live arrays, and no save.

## What was added to the recorder

Its README lists the new worlds and roles: scaling and moving meshes, long writes under `resume=` that are killed and run again, large Zarr arrays under 25 kinds of change, streamed analyses, and joined checkpoints.

## The runs

    python run.py --seed 88001 --minutes 4 --worlds cluster --drivers raise,modeller,purist,heir --out DIR
    python run.py --seed 88002 --minutes 4 --worlds five --drivers light,recover,watcher --without skew --out DIR
    python run.py --seed 88003 --minutes 7 --worlds elastic --without damage_plans,hang_spill,full_spill,hang_and_lose --out DIR
    python run.py --seed 88005 --minutes 7 --worlds folder --drivers writer,recovering_writer,writer1,archivist,raising_archivist --faults kill_worker,kill_two_workers,kill_agent,pause_worker,ctrl_c,kill_driver,lose_host,short_pause,suspend_driver --out DIR
    python run.py --seed 88006 --minutes 7 --worlds five --drivers analyst,pure_analyst,light --without damage_plans,skew,hang_and_lose --out DIR
    python run.py --seed 88007 --minutes 8 --worlds scarce --faults notice,kill,power_cut,switch_off,crawl,pause,cut,kill_worker,ctrl_c,slow_worker,kill_driver,short_pause,short_cut,ls --haste 0.5 --out DIR
    python run.py --seed 88008 --minutes 6 --worlds servers --drivers collector,collector1,tight_collector --without damage_plans,skew,hang_and_lose,hang_spill,suspend_driver,kill_driver,lose_host --out DIR
    python run.py --seed 88009 --minutes 5 --worlds wide_churn --without damage_plans,hang_spill,full_spill,damage_spill,hang_and_lose,cut_host --out DIR
    python run.py --seed 88010 --minutes 5 --worlds five --drivers bulk,light --faults full_disk,hang_writes,pause,kill,power_cut,crawl,slow_link,kill_worker,kill_two_workers,pause_agent,ctrl_c,short_pause,short_cut,repair,verify --haste 1.5 --out DIR
    python run.py --seed 88011 --minutes 6.5 --worlds scarce --drivers moving_rerunner,pure_mover --faults notice,kill,power_cut,crawl,kill_worker,ctrl_c,short_pause,verify --haste 0.4 --out DIR
    python run.py --seed 88012 --minutes 4 --worlds bucket --drivers watcher,recover,heir --without skew,damage_plans,hang_spill,full_spill --out DIR

| Seed | World | Calls | Saves | Loads | Values | Faults | Violations |
|---|---|--:|--:|--:|--:|--:|---|
| 88001 | `cluster` | 1,867 | 104 | 194 | 648 | 89 | P242 × 1, P244 × 3 |
| 88002 | `five` | 1,446 | 175 | 373 | 433 | 96 | P244 × 1 |
| 88003 | `elastic` | 1,138 | 47 | 91 | 352 | 135 | P244 × 3, homes × 3 |
| 88005 | `folder` | 1,455 | 36 | 14 | 445 | 105 | P16 × 1 |
| 88006 | `five` | 1,379 | 210 | 396 | 608 | 163 | P20 × 20, homes × 1 |
| 88007 | `scarce` | 1,201 | 36 | 107 | 675 | 89 | None |
| 88008 | `servers` | 1,789 | 22 | 43 | 735 | 135 | None |
| 88009 | `wide_churn` | 2,082 | 260 | 944 | 624 | 104 | P242 × 1, homes × 36 |
| 88010 | `five` | 730 | 126 | 280 | 221 | 126 | None |
| 88011 | `scarce` | 1,329 | 23 | 58 | 662 | 69 | N241 × 1 |
| 88012 | `bucket` | 461 | 20 | 32 | 181 | 96 | None |

The recorder grew between runs, so the same seeds now make somewhat other choices. I stopped seed 88004 after a minute, since its disk was nearly always full, and it is left out.
For about a minute three worlds ran at once, when 88008 began during the audit of 88006.

| Rule | Count | What it is |
|---|--:|---|
| P242 | 2 | Known: a save that failed hid its refusal, and the next replaced the unseen version. **In 88009 it was Ctrl-C that cut the first save short,** and the known case has only a lost worker |
| P244 | 7 | Known: an earlier thread's save of a NumPy or Dask dataset wins |
| `homes` | 40 | Manifests named a disk without its copy, in runs where disks were emptied or put back. The format allows it, and every file had its copies elsewhere |
| N241 | 1 | New: `scale` returned 0 |
| P16 | 1 | New, with no case: a worker that was killed during `xr.open_zarr` gave a `MeshError` that names no line |
| P20 | 20 | My own mistake: an argument that `apply_gufunc` passes on to the function. It is mended, but that analysis, of whole time series, has not been run since |

## What held

- 67 calls of `scale`, 2 automatic moves by restart, 75 successors, 137 restarts and 13 crowded machines changed no value.
- 62 long writes were killed, and 41 reruns gave NumPy's values, in nine ways of writing. Between runs the script, its input, the mesh's shape or the draft's files were often changed. I did not measure how many chunks were taken over.
- 736 reads of sources that changed, or might be refused, gave the first version or raised. No dense array was refused after an append.
- 1,519 versions had all their copies at the commit.
- Outside the records, 300 interrupts in or just after `scale` kept an array that could not be computed again.
- Outside the records, 144 float analyses had the same bits under three limits, and computed together or apart. One mesh on Dask kept its bits through six scalings and a retired worker.
- As a search for leads only, a patched driver planted drafts with arbitrary subsets of chunks before 80 resumed writes, some with reductions beside them. None was wrong.

## Leads

- Seen: in a sparse Zarr 2 array with flat keys, an edit of its attributes has absent chunks refused as changed. reading.md names only appends.
- Seen: seven finished reruns left drafts behind, five of them writes of a region or appends. resuming.md says that they are removed. My damage to the drafts may explain some.
- From reading: with a `memory_limit` of several cores' share, `_lacking` compares slots with cores, so a mesh with `min_cores` may never spread out.
- From reading: `better_assignment` may shed a slow machine's ranks to below `min_cores`.
- From reading: S3 dates a multipart upload by its start, so one that spans the opening of an array that is listed late might pass for old.

## Not reached

No move by replacement (`"moves"`) happened in any record. Nor did I run resumed writes into a bucket or on a cluster, the new kinds of change in a bucket, `scale` on Slurm, the worlds `hall` and `crowd`, or MPI.
