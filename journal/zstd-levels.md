# A writer chooses zstd's level by trying whole chunks

## The problem

Where a whole archive is written, zstd takes about half of all processor time. [A lower level for everything](one-path-for-chunks.md) was rejected, as some data grows by a third or more.

## What was chosen

If the array leaves the level open, as zarr's default of 0 does, each worker tries the first chunk of its fourth block, and of every 48th after that, at levels 3, 2 and 1.
It keeps the last that is under 2% larger. A chunk that shrinks to under a fiftieth tells nothing, and keeps the default.

The trial is made by the thread that hands the blocks out, in their order, and each block keeps the level of that moment. So a rerun of a program on the same mesh, under the same
memory limit, writes the same files. Another mesh may write other bytes for the same values. To get one set of bytes, name a level.

## Figures

One chunk of 2.9 MB, on one core of a shared computer. Each cell has the size over the default's, the size that a sixteenth of the chunk predicted, and milliseconds.

| Data | Default | Level 2 | Level 1 |
|---|--:|--:|--:|
| Noisy singles | 14.6 | 1.00, 1.00, 5.0 | 1.00, 1.00, 3.5 |
| The same with land | 19.4 | 1.00, 1.00, 9.0 | 1.00, 1.00, 5.0 |
| Rounded to hundredths | 21.0 | 1.00, 1.00, 13.3 | 1.35, 1.34, 10.3 |
| Rain | 17.7 | 1.00, 1.00, 12.7 | 1.01, 1.01, 9.8 |
| Smooth and rounded | 14.2 | 1.13, **1.00**, 13.5 | 1.83, 1.35, 9.1 |
| Smooth and packed | 10.7 | 1.19, 1.06, 6.7 | 1.62, 1.10, 5.5 |
| Anomalies | 20.0 | 1.11, 1.05, 5.1 | 1.12, 1.05, 2.7 |

## Options that lost

| Option | Why not |
|---|---|
| Judge each chunk by a sample of itself, with the whole chunk's parameters | The files would be the same on any mesh. But a sample misses distant matches, and let smooth data grow by 13% |
| Count chunks in the encoder | Several threads encode, so the files would depend on their timing |
| Have the script choose one level | It would have to compute a chunk before the write, which for a reduction is the whole job |

## Short matches

Anomalies and regridded fields stayed at level 3, since level 2 made them 5 to 20% larger. Most of what shrinks singles is matches of four or five bytes, and level 2 looks for six.
So a third setting is tried last: level 2's strategy, with matches of five bytes and level 3's window. numcodecs cannot pass those, so zstandard encodes. Any decoder of zstd reads it.
An earlier search had found no such setting. Each cell has milliseconds on a loaded core, and the size over the default's.

| One chunk | Default | Level 1 | Level 2 | Five bytes, 2^16 hashes | Four bytes, 2^14 |
|---|--:|--:|--:|--:|--:|
| Rounded to hundredths | 43 | 16, 1.30 | 27, 0.97 | 30, 1.04 | 26, 1.03 |
| Its anomaly | 48 | 8, 1.09 | 24, 1.05 | 28, **1.01** | 21, 1.04 |
| Its rolling mean | 46 | 10, 1.22 | 27, 1.00 | 26, 0.99 | 30, 1.07 |
| Regridded, in doubles | 40 | 7, 1.31 | 19, 1.20 | 25, **0.99** | 19, 1.05 |

Nine other settings each grew the anomaly by over 2%. The whole anomaly's files grew from 1,407 MB to 1,422, and the regrid's did not.

Trials took 7 to 14% of all encoding where chunks were large or few. One now takes about 4 MiB of a chunk at most, which is twice the default's window. The first comes once a worker has met 8 MiB,
and the next after each 256 MiB, in place of the counts of blocks above. The first setting that keeps the size is taken, from the quickest on.
