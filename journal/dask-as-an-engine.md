# Dask as a third engine

## The problem

Of 111 published ocean notebooks, 65 begin with a Dask client, 12 use PBS and 5 Dask Gateway. None uses Slurm directly. Skerry could use none of their machines.
Slurm's engine has 966 lines, and PBS, LSF and Kubernetes would each have needed as many.

## The choices

| Question | Options | Chosen |
|---|---|---|
| Where does the holder run? | A process with a client of its own, as for Ray; or a thread on the user's client | The thread. Only that client has the site's certificates and proxies. The price is that a suspended script keeps its workers |
| What ends a pilot? | Dask's cancelling of its task; its result leaving `Worker.data`; or a link of ours | The link. Dask does not tell a running task that it was cancelled, and `rebalance` moves results. The link also proves that the script can reach the worker |
| Who counts the cores? | A table in each worker; a semaphore for each; or the names of our tasks, which `Client.processing` lists | The names. They need no call to a worker, which may be paused, and they go when a script dies. Two meshes that collide both draw back for a random time |
| Do our tasks hold Dask's threads? | Hold them, or `secede` | Secede. `open_mfdataset(parallel=True)` and intake would otherwise wait for ever for a thread |
| What keeps `adapt` off? | A plug-in in the scheduler, or long tasks | Long tasks. A plug-in would stay after a script was killed |
| Which workers are taken? | A new rule, or Ray's `shape_for` | Ray's, given the free cores. Spares, memory limits and recoveries on fewer cores came with it |

Only the chosen designs were built. The others were ruled out by reading Dask 2026.11, so they have no figures.
On three busy cores, a mesh of four opened in 2.0 to 3.4 s on a `LocalCluster`. With a Dask worker killed during the main job, it was back in 0.9 and 2.1 s with a spare, and in 2.8 and 4.3 s without, with a local mesh's bits.

## What went wrong

- **A long task on our own workers is not enough.** `adapt` spares those, but dask-jobqueue ends a whole job to retire one of its workers. So the other workers on our hosts get a long task too.
- **A cluster that adapts from nothing never grew,** by the same reading, since a waiting mesh had no tasks. It now submits tasks that need a resource that no worker has.
- **Asking for one worker cancelled every job.** With two workers to a job, `adapt` found one too many on its way, and cancelled the job and submitted another every 2.5 s. None would have left a real queue. So whole jobs are asked for.
- **A recovery settled at once for the cores that were left,** though a nanny restarts its worker in about 1.5 s. The mesh would have stayed crowded to its end. It now waits up to 5 s.
- **`client.restart()` hung beside a mesh, and we suspected our tasks.** It did the same with no mesh, at the fourth restart in a row. That was 15 s after the first, which is when `LocalCluster` gives up on a worker that it once missed.

## Room for elastic meshes

`Booking._watch` already sees every worker that comes or goes. To follow `scale`, it would start pilots on new ones and change its `Granted`, which the holder passes on and `Spares` reads. `_ask_for` can make `adapt` grow at any time.
