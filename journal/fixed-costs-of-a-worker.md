# 512 workers on one computer: a target that was missed

**The aim** was that the main job at 16x32 take at most twice its time at 4x8. It takes 3.4 to 3.5 times. `benchmarks/main_job.py --size medium` on 32 quiet cores, in turn with 89167013, three times:

| Seconds | Start | Load | Run | Save | All | All, at 89167013 |
|---|---|---|---|---|---|---|
| 4x8 | 1.0-1.1 | 0.4 | 3.1-3.3 | 1.0 | 5.5, 5.7, 5.7 | 5.6, 5.7, 5.7 |
| 16x32 | 2.0-2.2 | 2.5-2.7 | 13.0-13.4 | 1.7-1.8 | 19.3, 19.3, 20.1 | 18.2, 21.1, 22.5 |

**Where it goes.** With next to no data, a worker spends 250 ms on the job's 1,400 instructions, whether it is one of 32 or of 512. A second run, with nothing to unpickle, lower or compile, takes 170 to 190.
So sharing all of the preparation between workers would save a quarter to a third. Sampled on 256 workers with shards of 4 MiB: transfers take 20%, tiles and kernels 22%, lowering 14%,
cutting and packing pieces 11%, the store 7%, and finding pieces 5%. No function has over 5% to itself.

| Tried, on 128 or 256 workers | A worker's ms in the small job's run, without and with | |
|---|---|---|
| Looking for pieces only among the parts in reach | 296, 280, 258; 260, 256, 294 | Kept: it is lost in the noise here, but took time in proportion to the mesh |
| `SCHED_BATCH`, so that waking takes nobody's core | 265, 262; 255, 265 | No gain |
| Collecting garbage 14 times less often | 260, 256, 294; 244, 263, 286 | No gain |
| Not carrying small arrays to every worker | The load falls from 33 to 18, and 4 MiB are saved | Not kept: it is what spares a disk a thousand callers |

*Wrong guess:* that cold caches were the cost. A worker loses its core only about 450 times in the job.

**What would reach it.** A worker would have to repeat a known batch without Python: its copies, messages and loops as one compiled list. Or one process would have to hold several ranks, and run each step once for all. Neither was built.
