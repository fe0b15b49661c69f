# Slurm and Ray own the cluster

**Problem.** Ray only listed machines and started a process on each. A broker, a queue and a survey of our own did the
rest ([the broker](broker.md), [sharing](sharing.md)). Everyone ran under one account, and Ray's token crossed the network in the clear. Under Slurm
there was only a batch script, which needed Ray, whole nodes and a thousand fixed ports.

## One mechanism for both engines

An engine grants an *allocation* and starts one *pilot* on each of its machines. The driver calls the pilots, and they start agents.

| Option | Against it |
|---|---|
| The engine starts each generation's agents | Every recovery would need Slurm's controller, and a spare would have nothing on it to say that it is sound |
| Agents call the driver, as Dask's workers do | The driver would need an address that nodes can reach, which a Ray driver did not need before |
| **Pilots that last as long as the allocation** | One more process on each machine |

The first two were ruled out on paper. With pilots, a test kills the controller, cuts a node off, and recovers onto the spare.

A *holder* talks to the engine. It is a process beside the driver or, under `skerry node`, a thread on the head, since only a process on one of
Ray's machines can use Ray. The driver renews a lease with it every second. That one message covers a dead driver (the link
closes), a suspended one (the lease runs out), a silent head (no reply), and a failed mesh (a last, short lease).

**Keys.** Slurm carries a job's environment and input unencrypted, and a key file needs a shared home. So the driver and each pilot exchange X25519 public
keys through the engine, and derive their TLS credentials from the result. Someone who can *alter* Slurm's own traffic could still pose as a pilot.

## Submitting to Slurm

| Option | What was found |
|---|---|
| PSI/J 0.9.11 | Read, not run. It drops the reason for which a job is pending, and caps `psutil` below the version that we use |
| pysqa 1.1.1 | Read, not run. It needs pandas, and does not ask for the reason either |
| dask-jobqueue | Not tried. It makes one job for each worker, and brings Dask's scheduler |
| `sbatch`, which all three use | With `--no-kill`, a job of three nodes ran on when its second was set down, and **failed when its first was** |
| **`srun` beside the driver** | Any node may be lost. The same command makes a step inside an allocation. It needs no shared folder |

So no library serves, and PBS does not come with it. The price is that the partition must allow interactive jobs.

- *Wrong guess:* that a task is told its job's memory. Under 22.05, `srun` set neither `SLURM_MEM_PER_CPU` nor `SLURM_MEM_PER_NODE`, and the
  test's runaway went unstopped. The holder now asks `scontrol`.
- If `srun` is killed outright, as a notebook server may do, nobody is left to end the job. So pilots call its port, and cancel the job when that is refused.
- At a time limit the workers die before anyone has said why. The session now asks the holder once, as the mesh fails.
- A node that is paused before the job starts makes `srun` abandon the whole step, spares or not, after 22 s. The next attempt excludes that node.

## Placement groups

A mesh is a bundle for each core, or one for each machine if it must be spread. What is kept of the old code:

- **A call to each raylet before placing.** Ray goes on choosing a paused machine until its health checks fail. Under TLS a gRPC server no longer speaks first, so the probe
  hangs up its own side and waits for the server to do so too.
- **Choosing a head**, since Ray cannot outlive its own without an outside Redis. The head also lists the machines that call it, for the store.

A recovery with no spare removes its group and asks for another, with fewer cores if need be. Ray would move the lost bundles by itself, but only once it had given the machine up.

**Ray can lose cores for good.** A group that is removed while a raylet is reserving its bundles keeps them (Ray's issue 64693). Fuzzing the head found it: two of four cores were gone
after the first caller that hung up at once. A holder now waits until Ray is not placing its group. That narrows the race to the gap between two calls, and does not close it.

**What was lost.** Our queue let a large mesh reserve cores. Ray starts whatever fits. That suits one team; people who must take turns have Slurm.

**No private function is patched.** Ray swaps 127.0.0.1 for an outside address, and its switch against that forbids a second node. A follower takes the
address that faces its head, though, and `LOCALHOST` in capitals is not swapped. `[::ffff:127.0.0.1]` did not connect, nor did `LOCALHOST` with gRPC's own resolver. A test checks what `skerry up` listens on.
