# A reading of the fixes to a tall QR's spill, killed readers, held datasets and templates

Each was tried on a real mesh.

## What was found

- [Sending SciPy's bytes without their handle](../bugs/held-dataset-left-open.md) broke two things that e7555b1 did once its worker had opened a file with SciPy. A function could not close such a dataset, or read its long variable of names if it had our chunks. Both are mended.
- A function that holds a bare `ScipyDataStore` of a file object cannot open it. In e7555b1 it could, but only on such a worker. Hold the dataset instead.
- [A QR with many columns passes a tight limit](../bugs/wide-block-passes-the-limit.md). That is open.
- [A function cannot open a store while we are the chunk manager](../bugs/chunk-manager-sent-to-workers.md). That is open.
- A read whose reader is killed twice says so, but its error is still a `DamagedFileError`.

## What held

- `qr`, `svd`, `pinv`, `lstsq` and `polyfit` agreed with NumPy under a limit of 8 MiB, and had the bits of a mesh with none.
- The first four met 54 damaged spill files, 42 of them of a block's size, 36 caps on the size of a file, 56 interrupts and 10 killed workers. Each gave the same bits, or raised `StoreError` or `KeyboardInterrupt`. A disk that is really full was not tried.
- Readers were killed at a random moment of 23 openings and reads, in three ways of opening, and all were right. So was the next read after two kills, or a kill and an interrupt. The opening of a hung file could still be interrupted after a kill.
- Held datasets of 15 kinds, small and large, gave the right sums, with and without `output_dtypes`, and after a recovery. Threads read and applied one closed file together about 850 times.
- About 130 calls of `save_mfdataset(compute=False)` failed or were interrupted, and no old file was lost. One interrupt came during the put-back, and its error said where the files were. e7555b1 lost old files in 4 of 31 interrupts.
- A Zarr store with variables named `records` and `versions` can still be written over. The guard was not tried again in S3.
