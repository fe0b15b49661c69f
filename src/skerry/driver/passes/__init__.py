"""From a batch of the pending graph to a schedule. Every pass is pure, and none changes a bit.

`schedule` runs them in order:

1. `terms` builds the graph that the passes edit, and merges repeated work.
2. `selections` moves a selection of a file's result beneath any collectives on the way.
3. `goals` chooses which of the program's live values to compute now.
4. `halos` turns a chain of shifts into one deeper halo.
5. `cones` gives each value that might be stored the steps that only lead to it.
6. `fusion` merges cones into stages wherever `tiling` says that it pays.
7. `memory` orders the stages, finds last uses, and counts what each worker holds.
8. `spilling` sends values to disk, if the batch has a limit that they would pass.
"""
