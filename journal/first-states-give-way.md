# A loop's first state gives way

**Problem.** With its inputs made in the same program, the main job once took ten times as long for a cycle, and was then refused under 1.3 shards.

**Cause.** It needs `mesh.wait()` between making the inputs and running. The caller's dictionary still holds the first ensemble, and what has been waited for stayed. So no second
shard could be stored. The first cycle fitted by computing the forecast again for each reader, and the second had no way to fit. Where spill was allowed, it was the same or 2.7 TiB on disk.
A loaded ensemble never had the trouble, as it can be read again.

| Option | |
|---|---|
| Whatever can be made again gives way | Rejected untried: `y = x + 1` would drop `x` to keep `y`, and timings after a wait would mean little |
| Give way only in place of a refusal | Rejected: it leaves the slow first cycle, and the spill |
| **Give way if the batch takes more large steps from the array than it took to make, and more than 16** | Chosen. It must come from indices and small arrays alone, and `persist()` keeps it |

By dry runs of 50x25x1080x1080 on 2x2, the job was refused at 2.06 shards, and now peaks at 1.07 with one forecast a cycle. At 3 TB it peaks at 1.06.

**Progress.** The log read 48%, 2%, 11%, since each line gave the share of whichever wait it fell in. The driver cannot know how many turns a script has left, and to guess would be
worse. So lines now number the waits and add up their time, and give a share only for a wait that is long enough to have several lines.
