# A test of what 23b8f574 changed in the core and its clients

A model did this in about 45 minutes, on three cores of a busy computer. Clusters were up to three `skerry node` processes, or a local Dask cluster, in a network namespace.
Some fuzzers watched the passes from within, only to count which runs reached them.

## Finds

All five are in meshes that change size. Each failed 2 of 2 times, had been seen once before on three nodes, and passed its control. The causes are from reading. No wrong value was found.

| Kind | What happens | Cause |
|---|---|---|
| Lost | With `min_cores=` and `spill=False`, a lost machine leaves too little memory. The error says to add a machine and call `recover()`, which then never works. Without `min_cores=` it does | `min_cores` overrules the memory that is needed, and `RemoteLauncher._reuse` takes the same small allocation at every try |
| Lost | The same with no fault: the mesh wakes from a release while another has some cores. It stays stuck after the cluster is idle again | The same |
| Promise | `scale(n)` of a released mesh first queues for all its old cores | `Mesh.scale` waits before it notes the new number |
| Promise | With a `memory_limit` that takes two cores for each worker, a mesh needs twice its `min_cores` to start | `placement._settled_for` compares cores with groups of cores |
| Promise | After Ctrl-C in `scale(n)`, `scale(n)` does nothing | `Mover.scale` takes its wish back only for two kinds of error |

What is lost in the first two is the live arrays that were not saved.

## What held

- 163 random chains of xarray on archives had the same bits under a tight limit and a roomy one, and 157 of them were compared with NumPy too. Few of them streamed, so 83 more were chosen that did, and 118 on model states that used panels, trails or undoing. Those were compared only with the roomy mesh.
- 597 programs of many lags matched NumPy, and had the bits of the same lags read one at a time. 116 of them used the new pass. One more differed from NumPy in a product of singles that overflows.
- 432 rolling reductions with gaps and infinities matched, but for 24 of halves, most of them where NumPy overflows. So did 192 group-bys of runs, and 1,008 uses of arrays as pandas's masks and operands gave no other value than NumPy's arrays do.
- 78 calls on archives of over 64 MiB, mostly of `apply_gufunc`, matched NumPy. Twelve were refused, for memory or for a result that was not broadcast.
- 36 analyses of a source with a damaged, rewritten or deleted chunk all raised, and left no output. Half of them used stretches.
- 31 programs of 14 large moves each were exact. In 21 a thread was set to kill up to two workers.
- 17 writes to Zarr were killed and run again under `resume=`, some after a change to the source or the script. All equalled an undisturbed write. Only a few read less than before, since most fitted in memory or had changed.
- 58 ways to open or group a source gave no stale value under `resume=` after the data had changed.
- 94 dry runs of terabytes on 32 to 512 workers gave no internal error.
- About 25 scenes of scaling, notices, losses, threads and `resume=`, on Ray and Dask, kept every value, apart from the finds.

## Leads

- Once, `scale(3)` from 4 cores, with a spare, got 1 core of an idle cluster. Three more tries did not. `RayGroup._shape_now` may count the mesh's own new group as another's. With `spill=False`, an automatic move that met this could get stuck as the first find does.
- After an interrupted `scale(6)`, the mesh woke on 4 of 6 idle cores, and a second `scale(6)` returned 4.
- An interrupted `scale` to too little memory leaves the mesh on those cores, and its arrays are refused until it is scaled up. That `scale` warns that sound checkpoints "cannot be read back".
- A dry run of a rolling sum of 5 days and then `xr.corr`, on 10,957 maps of 4320x8640 and a mesh of 7x9, took 132 s. Seven lags of a cumulative sum on 16x32 took 111 s. The computer was busy.
- Not tried: Slurm, MPI, slow machines that shed ranks, resumed writes to a bucket, damage to a killed write's chunks (the one try ended before its kill), xgcm, and real runs of over eight workers.
