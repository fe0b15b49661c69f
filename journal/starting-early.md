# Starting the agent beside the driver's imports

**Problem.** A script spent 0.9 to 1.0 s between `import skerry` and a mesh of 32 workers. The driver imported for 0.35 s, and only then started an agent, which imported for as long again.
Meanwhile the driver imported zarr-python, for 0.2 s, to write a save's metadata with.

**The first public name that a script uses now starts an agent,** and the first local mesh takes it. A save writes its own metadata.

| Seconds from `import skerry` to a mesh of 4x8, on 32 quiet Zen 3 cores, six runs in turn | Median | Range |
|---|---|---|
| 12385896 | 0.92 | 0.84 to 1.02 |
| No import of zarr, and no garbage collection during imports | 0.87 | 0.84 to 0.94 |
| And the early agent | 0.61 | 0.53 to 0.69 |

The import of zarr had been hidden behind the agent's start, so removing it gains little alone. With the early agent, the mesh would have waited for it.
`benchmarks/main_job.py` does not time the driver's imports, so it shows the same gain from a smaller figure.

## When the early agent is not used

A new process inherits more than variables. The early one is ended, and a new one started, if any of these has changed: the variables, the current folder, the root, the standard error,
the namespaces, limits, control groups, user, mask, capabilities, signals that are ignored, priority, or the allowed cores. So is one that is older than 30 s, or that belongs to the parent of a fork.
It ends by itself after a minute. A dry run or a cluster's mesh ends it at once.

The cost is 0.4 s of one core, and 50 MiB for a minute, in a script that opens no local mesh.

## What is left

With the agent's imports done, a mesh of 32 still took 0.21 to 0.27 s on a busy Zen 5. Its 41 forks were 0.16 s of a profiled 0.30.

- **Forking in two levels** would need workers that are not the agent's children, or a raw `clone` that skips Python's handlers. It was not built.
- **Forking the agent from the driver** would spare all its imports, but BLAS reads its variables as it loads, and the script may have threads.
- **Freezing the collector for good** was in the study. It would keep the script's own garbage for ever. The imports now run with the collector off, and their objects are counted as old.
  That moved one full collection, of 78 ms, out of the main job's first plan.
