# Windows, anomalies and model states that stream

**The problem.** Dry runs on 16x32 workers of 7 GiB showed that common analyses of an archive that is larger than memory spilled it, or read it many times. The table has archives read, and then spilled.
Each row names the one change that cured it. The maps are 8640x8640 singles, one to a chunk. A model's state has 2.9 GB, in chunks of 19 levels.

| Analysis | Before | After | By |
|---|---|---|---|
| Time mean of 732 states | 3.3, 0 | 1.01, 0 | Undoing a rule's panels |
| Eddy kinetic energy | 1.0, 1.1 | 1.01, 0 | The same, and leaving depth uncut |
| Running mean of 31 days | 1.0, 1.0 | 1.06, 0 | Stretches that are one run |
| Lanczos filter of 121 days | 1.0, 3.9 | 1.23, 0 | The same |
| Running mean of 15 days | 1.3, 0.5 | 1.03, 0 | The same, once its halos are undone |
| Spread of daily anomalies | 2.0, 1.0 | 2.0, 0 | Totals that take stretches |
| Area mean of a running mean | 1.0, 3.0 | 1.06, 0 | Stretches that are joined |
| Census of three variables | 1.4, 0.7 | 1.01, 0 | A trail of chunks |
| Overturning in density | 1.0, 2.1 | 1.01, 0 | The same, and xgcm's transform in tiles, which were not tried apart |
| Correlations at 13 lags | 15, 5.6 | **5.0**, 0 | Reading each map again |

## The causes, and what was built

- **A rule's panels lay across the chunks.** A rule cuts a partial of 2.9 GB into 16 panels of depth, and knows nothing of chunks. The last step of such a plan now remembers the one step that it stands for. Where
  the scheduler cuts [panels of its own](panels-of-columns.md), it undoes the rule's (`panels/undoing.py`).
- **A window that rivals a shard moves the archive.** Each worker has 43 days, so the rule shares out the map instead, and the moved array was stored. A stretch of every worker's rows would need a halo of 120 days
  for 3. So a stretch can now be one run of the record, and each term is copied for the run that its reader needs. The run lies on a few workers, so the file is read anew with that run spread over all of them.
- **A reduction could not end a stretch.** A stretch of a power of two terms is a branch of [a sum's tree](summation-order.md), so its total can be combined with the same bits. A group-by resumes from the last
  stretch's totals (`panels/totals.py`).
- **A worker held all the chunks of one time.** Three states did not fit. Where a time's chunks take an eighth of the limit, a stage now lets them go along its second loop too (`Trail`).
- **A map that is one chunk had no columns.** It is now cut all the same, as a last way, and each panel decodes every chunk. It is taken only if that costs less than spilling.

## Options that were not built

- *An exchange whose rounds are driven by its reader's tiles.* It would serve every case with no copies of the graph. But ranks must then agree on their order inside a stage, through errors, cancelling and failover.
- *Windows that carry their last rows.* That would spare the 6 to 23% that two stretches both read. Each stretch would depend on the last one's moved array, which takes memory and a concatenation.
- *A run that stays on the workers that had it.* A dry run would show the same bytes, but 480 of 512 workers would wait while 32 decoded. For that reason a run is never cut from an array that cannot be read anew.

## Times

Seconds for about 1 GB on six workers of about 100 MiB, old and new in turn. They shared three cores of a computer with a load of 20 to 40, and spill never left its cache. A sample of each result had the same bytes.

| | Before | After |
|---|---|---|
| Running mean of 121 days | 46.7, 31.9, 37.5 | 23.9, 16.6, 21.4 |
| Spread of daily anomalies | 17.6, 11.8, 12.9 | 10.5, 10.4, **14.1** |
| Lanczos filter | 57.7 | 38.0 |
| Correlations at 7 lags | 147.5 | 25.5, 38.2 |

The anomalies gain disk space, and no clear time. Under so small a limit the running mean reads its archive 2.2 times. Of the 52 plans in `benchmarks/archive_plans.py`, one changed: a running sum spilled 0.89
archives, and now spills none.

## Wrong turns

- A group-by first went on from its last totals as a step of its own. The three sums of a variance then decoded each stretch apart, and read the archive 5 times.
- Fusion joined the stages of different panels, since their totals feed each other. A worker then held 47 GiB. Panels are no longer fused with each other.
- Undoing every rule's panels spilled a percentile's maps as time series, which an old test caught. An operation that gets no panels of the scheduler's now has its own back.
- We took a group-by's blocks to be 4,096 terms long. They are cut evenly, so the bits changed for a record of 9,001 days.
- **Spreading a run anew was wrong for a monthly anomaly.** Each worker has a table of its own months, and the rows looked them up on another. It raised `IndexError`, and could have taken a wrong month. None of 92
  cases written by hand met it, and one of the first 206 random chains did. Such a step is never spread now, so that analysis still spills if it is then smoothed.

## The search for panels had no bound

Monthly anomalies of 25 MiB, on three workers of 12 MiB, took 17 to 26 s where they had taken 1.2. The buffers nearly fill such a limit, so no panels fit. The search went on through three limits,
and planned up to 60 panels fourteen times. It now prices each instruction that it plans as a read of 1 MiB, and after the first 512 it stops once that is more than the best schedule's traffic. They take 1.0 to 1.6 s.

We weighed stopping when a halved limit did not lower the peak, and when panels left the largest value whole. The first still paid for one more round. The second would drop panels that spare only part of a spill.

A daily climatology also read its file 61 times, and spilled more than before. Its plain spill was 8 MiB too large, so 60 panels that did fit were preferred, though a leaner spill was next in line. Panels across chunks must now
have less traffic than a spill, whether or not that fits.

## Correlations at many lags

Fusion tried the latest reader of a file first. So each lag's first pass joined the last lag's second, and n lags took n + 2 passes, however small their maps were. A batch of over 3.5 passes is now planned once more, with stages
joined only if they wait for equally many long reductions. It holds all the totals at once, so it is taken only if it fits.

| Passes, in dry runs | Before | After | By |
|---|---|---|---|
| 9 lags of 720x1440, on 8 workers of 2 GiB | 11 | 3 | Passes taken together |
| 25 lags of the same, at 4 GiB | 27 | 3 | The same |
| Five skewnesses | 6 | 2 | The same |
| 7 lags of 3600x7200, on 64 of 8 GiB | 9 | 4 | Panels across chunks, though the plain plan fits |
| 13 lags of 8640x8640, on 512 of 7 GiB | 5 | 4 | Panels that take three quarters of the limit are tried first |
| The same | 4 | 3 | The first panel comes from the pass that finds the index |

Seven lags of a compressed gigabyte, on three workers of 200 MiB and a busy computer, took 63, 49 and 53 s before, and 13, 16 and 11 after, with the same bytes.

The driver took 10 s for 13 lags and 29 s for 25. Each standard deviation uploaded a code for every day, and each upload ended a batch and planned all the earlier lags again. Codes that are a few runs
now go in the instruction, and the times are 4.1 and 8.5 s.

## Why guards stay

Shields could do the work of `stages/guarding.py`. With guards turned off, on 175 MB under a limit of 32 MiB, one worker took these processor seconds in two runs each.

| | Guards | Shields |
|---|---|---|
| A sort along time | 2.5, 3.1 | 4.8, 5.1, with seven times the writes |
| A transposition | 2.3, 2.8 | 5.1, 4.7 |
| A Fourier transform along time | 2.9, 2.5 | 4.2, 4.2 |

`_Streamed` is how a writer or an exchange reads any stage lazily, so it is part of the one path.

## Still weak

- Lags whose totals do not fit still take a pass each, if panels would be more than the lags. An index of very few points can be a read of its own, which no panel shares.
- The spectrum of each map streams from 12 GiB, and spills 4 archives at 7. A complex map has 1.2 GB, and the tree of its mean holds six real ones.
- The variance of a field less its running mean spills 3 archives. Each worker must add its own days, so they cannot be spread.
