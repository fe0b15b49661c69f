"""From a batch of the pending graph to a schedule. Every pass is pure, and none changes a bit.

A `batch` becomes a graph of `terms`, which has one printed form (`printing`). All
that a pass knows of which elements a step needs comes from its indexing map, in `plan.maps`.
`schedule` runs the passes in this order, and shows what each makes to the tests' verifier:

1. `building` makes the terms, and eliminates common subexpressions.
2. `rematerialisation` marks the values that are too large to store, and cheap to compute again.
3. `outputs` chooses which of the program's live values to compute now.
4. Five passes avoid moves. `hoisting` reduces an array before it moves, `suffixes` scans from the
   end without flipping, `panels.sharing` moves a panel once for all its readers, `lags` moves an
   array once for all its shifts, and `relayout` computes a formula where it is wanted. If
   the batch is to go a few columns of chunks or a few rows at a time, `panels` copies it for each.
5. `selections` narrows each step to what is needed of it, and `halos` widens a chain of shifts so
   that one halo serves them all. Both rewrite the graph by `regions`. Between them, `composition`
   makes one exchange of several slices of one array. Then `thick_moves` keeps the exchanges that
   should release their sources from being read as views.
6. `roots` chooses the values that may be stored, and gives each a fusion group.
7. `fusion` merges groups into stages wherever `tiling` says that it pays. `intervals` is the bounds
   inference beneath that.
8. `ordering` puts the stages in order, and `bundling` sends independent small collectives together.
   `liveness` then finds last uses and counts the memory. It asks
   `hiding` which halos are to travel while the stages that read them run.
9. `spilling` sends values to disk, if the batch is to spill.

`fitting` is above them all. If the schedule needs too much memory, it says what to give up.
"""
