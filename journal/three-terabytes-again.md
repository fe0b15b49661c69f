# The main job at 3 TB, with the lean save and successors

## The question

On 16 machines the real shard now takes 129 s where 1df7273 took 210, and a lost machine costs only its own share. Do both gains survive the tails of 512 machines?
Each phase ends with its slowest machine, and above 256 machines this network can delay a first packet by seconds. No smaller cluster shows either.

Only 500 machines could be had. So the same 3 TB lies on a mesh of 18x27, or 486 machines, and each shard is 5% larger than on 16x32.

## What was run

At 737d863e, on 486 two-core machines of 8 GiB, with 13 spares and a head of eight cores. All had joined 13 s after the last was started. There was one run of each kind.

    python benchmarks/full_size.py --cluster HEAD --mesh 18x27 --shard 50x50x480x640 --spares 13 --memory-limit "7 GiB" \
        --scratch DIR1 DIR2 --weights weights.npz --steps inputs calm check fault

| Seconds | Calm | A machine destroyed 83 s in | 647f694 on 512: calm | And destroyed | 16 machines, the same day |
|---|---|---|---|---|---|
| Start | 5.2 | 5.6 | 17 | 17 | 2.0 |
| Load | 16.1 | 22.7 | | | 17.6 |
| `run` | 96.6 | 164.7 | 148, with the load | 273 | 63.4 |
| Save | 48.7 | 48.3 | 118 | 125 | 46.0 |
| **All** | **166.5** | **241.2** | 283 | 416 | 129.1 |
| The target | 100 | 130 | | | |

| In the calm run | Least | Median | Most |
|---|---|---|---|
| A rank computing | 38.6 | 52.4 | 70.6 |
| Waiting | 28.5 | 46.4 | 62.7 |
| Reading | 6.1 | 8.6 | 12.8 |
| Writing | 19.7 | 30.8 | 44.8 |
| A worker's processor in `run` | 66 | 84 | 110 |
| A machine's processor in `run` | 79 | 102 | 132 |
| A machine's processor in the save | 36 | 47 | 61 |

Making and saving the inputs took 70 s. A patch of 5 MB took 1.2 s, or 5.5 with a machine gone. A worker held 1.08 shards at most.
Every cycle's surface heat and four patches were within 3.6e-15 of `reference_weights.py`. All nine checksums were the same after the loss.

## What it says

- **Both gains survive, and both targets are missed.** The start, the load and the save take nearly what they do on 16 machines. `run` does not.
- **The median rank computes for 52 s, against 37 on 16 machines.** Its shard explains 5%. The processors were of several kinds here, and I did not record which, or the instruction set that the mesh chose.
- **Even the rank that waited least waited for 28 s,** against 6 on 16 machines. So no one machine is the laggard: each of 13 cycles waits for whichever is slowest just then. Replacing machines cannot mend that, and no trial began.
  Only less work in a cycle, or slack between cycles, would.
- **The loss cost 75 s, or 1.45 times.** The successor began about 5 s after it, read for 21 s, and had caught up after 42. The load was 7 s slower. About 20 s are unexplained.
  Repair begins to copy a lost disk after a minute, and may have taken its neighbours' cores.
- While the inputs were made, one machine was suspected of silence and one of slowness. Both were false alarms, and the mesh went on.
- The bare links were not timed this time. A machine's processor time in load, `run` and save adds up to 164 s for the median one, or 82 on its two cores, and the greatest figures add up to 107.
  So 100 s needs less work as well as no waiting.
