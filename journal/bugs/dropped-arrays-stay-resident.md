# The pages of dropped arrays stay with a worker

Kind: crash. State: open.

Found by a model tester who wrote none of the library, at bb67c6d8. No fix has been tried yet.

## `dropped_small_arrays_fail_the_mesh_under_a_cap_on_memory`

Plain use: under `ulimit -d` of 850 MiB, with the default limit, a script keeps a list of maps whose shards have under 1 MiB each, takes their means, drops the maps, and then makes one array as large as they were. At no time do its arrays pass 450 MiB a worker.

Expected the answer, spill or a `PlanError`. Got a `MeshError` for a worker's `MemoryError`, which loses every array of the mesh. It failed in every run.

Cause: `worker/memory.py` `empty` takes shards of under 1 MiB from the C heap, which gives memory back only from its top. `MemoryUsage._freed` and the driver count them as free at once, but only `recycling` calls `malloc_trim`. So the next large array is mapped beside them.

The case is in `tests/worker/cases_freed_pages.py`.

## `dropped_small_arrays_take_a_worker_to_nearly_twice_its_limit`

Plain use: the same script with `memory_limit="512 MiB"` and no cap.

Expected each worker's `VmHWM` to grow by at most the limit and 64 MiB, as tests/chaos/README.md says. It grew by about 900 MiB, while `mesh.stats().peak_bytes` said 450 MiB. The default limit is a worker's share of its machine, so there the kernel could kill workers. It failed in every run.

Cause: as in the case above.

The case is in `tests/worker/cases_freed_pages.py`.

## `an_array_that_was_just_dropped_fails_the_mesh_under_a_cap_on_memory`

Plain use: under `ulimit -d` of 1,000 MiB, a loop takes the spread of one array after another, and they differ in length, as months do. Each is dropped before the next is made, and has at most 555 MiB a worker, where the default limit is 750 MiB.

Expected the answers. Got a `MeshError` for a worker's `MemoryError` at the second array. It failed in every run. In the control the arrays have one length.

Cause: `worker/memory.py` `BufferPool.take` maps new pages while it still has the dropped array's as a spare, and only then calls `make_room`. Nor does `_shed` unmap what it trims from a spare.

The case is in `tests/worker/cases_freed_pages.py`.

## `a_dropped_array_stays_beside_the_workspace_of_the_next_step`

Plain use: with `memory_limit="512 MiB"`, a script drops an array of 458 MiB a worker, and within a second takes the SVD of a stack of two matrices. Its workspace is one that memory.md says is counted.

Expected each worker's `VmHWM` to grow by at most the limit and 64 MiB, as tests/chaos/README.md says. It grew by about 760 MiB. It failed in every run. The control waits for the mesh in between.

Cause: `worker/memory.py` `BufferPool` keeps the dropped array's pages, and gives them up only to `empty` of 1 MiB or more and to `untouched`. The driver has promised that room to the step's `scratch`, which LAPACK and NumPy allocate for themselves. Shards of under 1 MiB miss it too.

The case is in `tests/worker/cases_freed_pages.py`.
