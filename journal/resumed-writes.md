# A killed write carries on from its receipts

**Problem.** Under `resume=`, a `to_zarr` that was killed at 80% read all of its 3 GB archive again. Without `overwrite=True`, the rerun refused the folder for the first run's litter.

## The options

| Option | Why it was or was not chosen |
|---|---|
| Adopt the old staged write, and write only the files that it lacks | Files are synced in batches, so after a power cut a name proves nothing. A worker of the old run may still be writing there |
| Record the progress in the job's checkpoint | The driver hears nothing during a write, and a checkpoint cannot be made in the middle of one |
| **Receipts** | Chosen. Each worker files the size and checksum of its chunks in the staged write, under a digest of the value's key, the region, the array's metadata and the job's name |

The rerun has a staged write of its own, as any write has. It copies each chunk that matches its receipt, and never computes that block. So publishing is unchanged, nothing more is synced for each chunk, and a bucket works as a folder does.
A worker files its receipts after every 2% of its time so far, and at most four times a second. A hard link would spare the copy and its room, and was not built.

The rerun of that write now reads 0.15 of the archive, where the target is 0.5. More than 80% had been written when the kill took effect.
Six other writes by xarray, of 190 MB from two workers, were really killed at 80% of their files. All gave the values of an undisturbed write.

| The write | Share of the input that the rerun read | Seconds: without `resume=`, with it, and the rerun (one run each) |
|---|---|---|
| Three variables from two | 0.26 | 2.3, 2.3, 2.4 |
| A rolling mean | 0.53 | 1.4, 1.2, 1.1 |
| An append | 0.62 | 1.5, 1.6, 2.1 |
| A pure function | 0.25 | 3.1, 3.8, 2.9 |
| Shards | 0.21 | 1.3, 1.2, 1.0 |
| Packed into `int16`, in other chunks | **1.00**, which was not looked into | 1.6, 1.7, 2.1 |

**These are too small and too cheap to show a gain in time.** A write that is bound by its disk gains nothing by copying.

## What must not be trusted

- A function's audit comes at the write's end, so each worker computes its first block in any case.
- Damage to spill may be found only after the step that read it. A worker that has anything spilled gives no receipts.
- A chunk that the region only cuts, and one that zarr's own pipeline or strips write, has no receipt.

## Wrong guesses

- The first try gained nothing on the target, whose archive has no chunk files. All its versions were 0, which the keys took for a source with no versions. In a local folder 0 means absent, and each read checks that.
- A small value is stored whole before it is written, so only its encoding is spared. The tests need a memory limit to make it stream.
- Receipts were first written through zarr's own thread. A pure function's watcher took that for the function's reading, and refused three writes in four.

## The killed run's drafts

Receipts showed whose a draft was only if the digest matched, so a coordinate's draft always stayed, and the data's did after any change. Each draft now has a mark: the store, the job and the run's commit ID.
A rerun holds the job's name, so no earlier run can still count. It removes their drafts from the arrays that it has published, under the claim. Drafts with receipts stay in an array that was already there, since they may serve another region.
