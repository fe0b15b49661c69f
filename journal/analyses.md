# The three analyses against Dask

The aim: at 8 GiB, from opening the Zarr to the saved result, each of `examples/` is twice as fast
as tuned xarray with Dask and flox on the same cores, in less memory. `make bench-analyses` runs the
comparison, tries four settings of Dask for each, and checks every element of the results.

On an otherwise idle 32-core AMD EPYC VM, with LZ4 on both sides. One run each, and all answers
agreed. Memory is the peak of all processes together.

| 8 GiB | Skerry | Dask's fastest | Faster by |
|---|---|---|---|
| Climatology | 7.16 s, 3.5 GiB | 19.32 s, 15.1 GiB | 2.70 |
| Percentiles | 3.62 s, 12.4 GiB | 8.91 s, 16.3 GiB | 2.46 |
| EOFs | 4.71 s, 11.2 GiB | 9.40 s, 14.3 GiB | 1.99 |

**The EOFs miss the aim.** Three more runs, on a new seed at 6eda889, took 5.20, 4.67 and 4.81 s
against Dask's 9.06, 8.75 and 8.70: 1.74, 1.87 and 1.81 times as fast.

## Where the time goes

- **The codec.** zarr's default, zstd with no shuffle, takes 33 ms of CPU to encode a 4 MB map of
  anomalies, and 5.6 ms to decode one of temperatures. The climatology is then mostly an encoder on
  either side, and no scheduler can halve that. So the benchmark writes with Blosc's LZ4 on both
  sides by default, which favours whoever has less overhead. `--codec zstd` gives the other case.
- **Counts.** `nanmean` counted in 64 bits, so for each month the planner moved the mask of valid
  elements rather than add up such wide partials. It now counts in 32.
- **Transposing while exchanging.** xarray moves time to the end before a quantile, so the exchange
  copies with a long stride. In a rough profile that took 0.56 s of CPU a worker, against 0.32 s
  with time left first. Undoing the transpose of a file that is still unread would be free. It has
  not been done.
- **EOFs** leave the field split by time, so each round sums and then copies the patterns: 2 GiB
  moved a round at 8 GiB on 32 workers, by a dry run. Splitting by space first moves 8 GiB once,
  and is slower: with a `redistribute` added by hand it took 8.47, 8.43 and 8.51 s, against 6.68, 4.54
  and 4.68 s without. So the planner's choice stands.
