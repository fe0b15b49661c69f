# The targets since 12385896: which were met, and which were missed

Most of the targets were missed. No way to lose data or give a wrong answer is known, beyond the stated limits. Each row links to its method and its runs.

## The main job

| | Target | Found | |
|---|---|---|---|
| ["medium", with warm caches](speed-targets.md), over 12385896 | 0.6 | 0.79 | **Missed** |
| The same with empty caches | 0.8 | 0.81 and 0.85, in two sittings | **Missed** |
| [16 real machines](where-the-time-goes.md) | 85 s | 139 s, where 12385896 took 177 | **Missed** |
| 3 TB on 486 machines | 125 s | 305 s, and then 261 | **Missed** |
| The thirteen variations gain, and fit | All | 0.78 to 0.89 of their times, in at most 6.1 GiB | Met |
| [A lost machine](floors-of-a-loss.md#real-machines), on 16 | 1.25 times | 1.29 to 1.68, with the same bits | **Missed** |
| The same at 3 TB | None | 1.14, once, on hosts so busy that they flatter it | |

At 3 TB the slowest machine of each step lost half of its processors to other tenants, and [that is what stands in the way](where-the-time-goes.md#what-stands-in-the-way). On one machine it is the two passes of each cycle, and the disk.

## Failover

| | Target | Found | |
|---|---|---|---|
| [The simulator](final-checks-faults.md) | 10,000 seeds | 21,000, of which one fails a check that is itself wrong | Met |
| The scenarios of endurance | 11 | 11, in one run | Met |
| The hard faults | 21 of 25 | 16, on a loaded computer | **Missed** |
| [A machine taken and given back in every quarter](elastic-mesh.md) | 1.5 times | 1.49, 1.78 and 1.79 | **Missed** |

## Archives and cliffs

| | Target | Found | |
|---|---|---|---|
| [Our speed over tuned Dask's](whole-scripts.md#all-sixteen-on-a-quiet-machine), at 2 GiB | 1.7, and none under 1 | 1.20, and five under 1 | **Missed** |
| The same at 16 GiB | 2, and none under 1 | 1.28, and four under 1, in single runs | **Missed** |
| The file rows of the everyday benchmark | 1.0 | Not timed again. S3 is at 0.68 | **Not shown** |
| The main job in half a shard | 3 times | 1.29, on a loaded computer | Met |
| [The lab's jobs that should stream](streaming-by-default.md) | 11 | 10. Windowed spectra of huge maps spill | **Missed** |
| [`x @ x.T` on 4,096 workers](cliffs.md) | 16 TiB | 37, where it was 489 | **Missed** |
| A stack of ten times as many arrays | Ten times as long | 10 to 17 times | Met in most runs |
| A serial Kalman filter | Under 5 times NumPy's time | So from 2,000 points, but 15 to 18 at 500 | **Missed** |
| [Products at many lags](lags.md) | Within 1.5 of the least | 1.0, if they are reduced along time and read together | Met for those |
| [A transposition](all-to-all-in-phases.md), over the slowest bare link | 0.9 | 0.85 and 0.71 | **Missed** |

## The project

| | Target | Found | |
|---|---|---|---|
| Expected failures that lose data, are wrong, hang or crash | None | None | Met |
| Lines of source | Under 113,000 | 121,600 | **Missed** |
| Lines in `io`, `shipping` and `integrations` | Under 35,000 | 38,400 | **Missed** |
| Random programs after the last change | 10,000 | 1,236, just before one change was undone | **Missed** |
| Each new test of faults gives 20 like outcomes | All | [Some](final-checks-faults.md#admission) | **Missed** |

## The open bugs

[The known issues](../docs/known-issues.md) list them all, and 50 cases are expected to fail. Each is a needless refusal, a cost, or a report that is wrong.
The last checks added four, all of which 12385896 has too: [a kept upload](bugs/kept-upload-crowds-out-later-work.md), [missing manifests](bugs/verify-passes-missing-manifests.md), [absent disks](bugs/absent-disks-after-a-cancellation.md) and [a gather's spill](bugs/gather-spills-more-than-predicted.md).

**The long checks do not pass cleanly,** though none gave a wrong value or lost a save. `make history` failed in [two worlds of nineteen](final-checks-history.md#after-the-freeze), by two of those bugs.
[`make chaos` failed](final-checks-faults.md#after-the-freeze) in all four of its unchanged runs that ended, by paths that it did not reach and by three faults of its own lanes and checker. One seed of the simulator fails a wrong check. A case of early repair once failed on a starved core, for a reason that is not known.
