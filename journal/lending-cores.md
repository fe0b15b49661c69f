# A small mesh does not wait beside idle cores

**Problem.** Behind a queued large mesh, one of two workers waited 46 s with three cores idle. And with one core of seven idle, it waited for the whole of a running job:
`small_job_beside_big`, in `benchmarks/cluster/hard_faults.py`.

## Loans

Nobody states a running time, so a scheduler cannot know what will end before the large mesh can start. Only the last option was built.

| Option | Against it |
|---|---|
| Keep some cores for small meshes | A mesh of the whole cluster could never run |
| Lend, and kill the borrower's workers | Its arrays may not be recomputable, so a job could end with no fault |
| Lend, and never recall | A borrower may run for hours |
| **Lend, and have the borrower checkpoint and go** | It goes only between operations, and not at all if it cannot checkpoint |

A recall is a time limit of zero, for which the driver already had all the code, from Slurm. Starvation does not rest on it: cores are lent only while meshes that are not borrowers still block the large one,
so it waits for one generation of borrowers at most. A loan lasts at least 10 s, so that a quick job ends instead of queueing behind the large one. That and one checkpoint are what it usually costs the large mesh.

A mesh borrows only if it fits at once. If it waited in Ray's queue, it would take the very cores that the large one is waiting for.

## Fewer cores than workers

A loan does not help if too few cores are idle. So a mesh of up to four workers that has asked for no memory, machines or spares takes what is idle, after a second, at two workers to a core at most.
SMALLJOB

**It has a cost.** Memory goes with cores, so that mesh has as little as half the default `memory_limit` until it next starts, and spills sooner. With `spill=False` it is refused sooner.
To overbook the cores instead would have taken memory that other meshes were promised. The second does not run while any mesh is closing, or a script would often be crowded by its own last mesh.

## Uneven bundles

An earlier study saw a recovery with no spare idle for 6 s, saying "it needs 5 cores, and 5 of 5 are free", and blamed a refusal of uneven bundles. *That guess seems wrong:* bundles of 2, 2 and 1 were asked for at once, then as now.
At 1df7273 two recoveries of an empty mesh took 4.2 and 4.3 s, and one gave that message. Since [pilots ceased to be actors](starting.md), seven took 1.7 to 2.5 s, and none gave it. So nothing was changed.
NOSPARE
