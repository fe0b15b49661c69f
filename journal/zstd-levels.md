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
