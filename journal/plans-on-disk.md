# Keeping schedules on disk

**Problem.** The driver planned three long batches in the main job, for 0.10 to 0.16 s on a Zen 5, while 32 workers waited. Every run planned the same ones.

**A batch of 32 calls or more is now looked up by a digest** of all its steps' state, of the library's source, and of the versions of NumPy and Python.

| `run` at `medium`, on 32 quiet Zen 3 cores, six runs in turn | Median | Range |
|---|---|---|
| Planned afresh | 2.97 | 2.82 to 3.06 |
| Kept | 2.87 | 2.74 to 3.01 |

A lookup costs 15 ms for the three when it misses, and 30 when it hits. Writing them takes 30 ms, while the workers are busy.

## Decisions

- **Only our own plain steps have a key.** A batch with a file, a save or a user's function is planned afresh, since its pickle does not say all that it depends on. So a script that does not wait after `load` plans its first batch in every run.
- **Equal steps become one object as they are loaded.** Workers and the halo cache know a step by its identity, and would otherwise prepare the same stage for each of the loop's first turns.
- **The folder is used from a thread, for at most a quarter of a second.** A home folder on a hung file server must not stop a job. After one slow answer the mesh does without.
- **The default memory limit counts free memory in 64ths of the machine.** The limit is part of the key, and it had differed in every run.
- **A mesh stops after eight misses.** A serial Kalman filter had 42 batches that all differed, and keeping them took a sixth of its profiled time.
- **The tests turn the cache off,** but for its own. Many of them change a pass's thresholds, which no key holds. Its own compare each loaded schedule with a new one, on random programs.

## A mistake

The digest leaves out cached properties, which may not have been asked for yet. At first the kept pickle did too. But `Exchange` assigns `holds`, which is such a property in its base class, so a loaded step would have counted its memory wrongly.

## Not built

**Keeping the engine's plans** would save about 45 ms more. But two operations share a move only if their plans hold the same step object. A loaded plan beside a new one would move an array twice, so the bytes moved would depend on the cache.

**A serial Kalman filter** was then planned afresh for every batch ([no longer](cliffs.md#a-serial-kalman-filter)), at 5 ms an observation on 8 workers. I guessed that its `x[:, i]` needed only to reach the passes as a placeholder. That was not enough:
the column's layout says which worker had it, and so does the move that follows. The slice and that move would have to be one placeholder.
With 40 members it took 12 times NumPy's time for 2,000 points, 2.2 times for 20,000, and 0.3 for 200,000.

## Deleted

The cache [left a descriptor open for each mesh](bugs/plan-cache-leaked-descriptors.md), carried one run's state into the next, and was turned off in every test but its own.
The ranges in the table above overlap, so no gain had been shown. It was not timed again before it was deleted.
