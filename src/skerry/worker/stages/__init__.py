"""Running a stage on one rank.

`boxes` finds the box of every member that each tile needs. `patches` turns views into addresses.
`lowering` makes the list of `calls` that a tile takes, most of which are `passes` that can be
compiled. It is helped by `slices`, `reducing`, `inlining`, `storage`, and `writeback`, which lets a
result take an input's memory. `sweeps` interleaves the passes, so that what lies between them stays
in the cache. `nests` gives every buffer its place and makes the tables for the compiled code,
`forms` chooses between that and NumPy, and `running` goes through the tiles. Meanwhile
`fetching` trades the stage's large halos, by the `routes` of their slabs.
"""
