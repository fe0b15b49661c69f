# Never giving up the only copy

## The problem

Three known losses had one cause. [`persist()` only warned](bugs/persist-is-a-cache.md) when no copy had room, [it left large variables in their files](bugs/persist-leaves-a-plain-variable.md),
and [Ctrl-C lost an upload](bugs/ctrl-c-lost-an-asarray.md) that a step had begun to write over. Each had been left open so as not to refuse anything.
The rule is now that Skerry never gives up a value that it cannot make again.

## `persist()`

It keeps a copy or raises, on every mesh. The room is checked before the file is read, since a refusal after reading terabytes would waste an hour, and again by the copy itself.
A refusal leaves the array a cache of its file. `copy=False` asks for just that. A store that has room only once is now used on every mesh, where it was kept for those that recover by themselves.

`sk.to_zarr(x, path, overwrite=True)` persists `x` if it comes from `path`. Refusing there would stop a program that loses nothing, as the elements go to the new file, and the advice `copy=False` would not help.
So that array is pinned if no copy has room.

A first version turned damage to spill, found as the copy was read, into the refusal for lack of room. Three tests of damage caught it, and the array's own error is now raised.

`persist()` of an upload that has no copy does not raise. It has no file to remove, and raising would stop scripts that call it only to wait.

### Variables without chunks

Up to 256 MiB are read on the driver, as before. The rest go to the mesh, and through the same `persist`. The checked reads of those left behind are deleted.
A variable that cannot be read used to raise only when it was used. It now raises at `persist()`, since a passing error would otherwise let the user delete its only source.
The price: a huge variable in a store that cannot be pickled, such as a writable Icechunk session, is refused until it is loaded or dropped.

## Pinning

A value with no lineage and no source gets one more hold in the graph. The passes then see it as live, so it is never donated, and spill and refusals need no change.

| Option | Outcome |
|---|---|
| Keep each operand until its reader has finished | Not built. Every step of the job would hold two shards, and spill each time |
| Let each child node hold its root, so that Python frees it | Not built. Dead nodes stay in the list of fresh ones until the next batch, and in tracebacks, so what fits would depend on the collector |
| Search the lineage before each operation, for as long as anything is pinned | Chosen. The search runs only once the program has dropped a pinned array, and stops at the stored values of the last search |

Pinning only roots is not enough: a loop that adds up uploads, or takes the mean of each, would keep them all. So the pin moves to the finished results once they take at most half as much room.
That gives up nothing, since their lineage could not be replayed on new workers anyway.

The first version missed results that are pending. With shards of 4.9 MiB under limits of 6 and 12 MiB, the planner leaves a running total pending, and 14 turns held 14 and 13 shards.
Those results are now started, and the same loop holds at most 2 and 3. With ample memory it holds 3.

A value is pinned only once it is finished, since Ctrl-C drops what is not.

## Cost

A mesh on which everything has a copy pins nothing, and pays nothing. Otherwise there is one more shard for each root, and one wait for the workers each time that something is pinned. This was not timed.
A dry run does not know whether a copy would have room, so it predicts no pins.
