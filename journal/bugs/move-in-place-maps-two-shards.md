# A move in place maps two shards

Kind: crash. State: open.

Found by a model tester who wrote none of the library, at bb67c6d8. No fix has been tried yet.

## `a_redistribution_within_the_limit_fails_the_mesh_under_a_cap_on_memory`

Plain use: under `ulimit -d` of 1,000 MiB, where the default limit is 750 MiB, `x = x.redistribute(...)` turns rows into columns for shards of 549 MiB. A sort along the split axis does the same.

Expected the moved array, spill or a `PlanError`. Got a `MeshError` for a worker's `MemoryError`. It failed in every run. The control has shards of 309 MiB.

Cause: `plan/exchange.py` `Exchange.reuses` counts on the source's pages going back as the result grows. But `worker/memory.py` `untouched` maps all of the result at once, and `give_back` only advises the kernel, so both mappings count against the cap in full. By reading, a machine that never overcommits would do the same.

The case is in `tests/worker/cases_freed_pages.py`.
