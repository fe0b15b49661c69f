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

## A strict centre

A centre that allows only batch jobs refused our `srun`, so the choice above was reopened.

| Option | What was found |
|---|---|
| A batch script that runs `srun` itself, with the offers in its log | Not built. It needs a shared folder, and the pilots' link would end with the first node |
| Pilots that call the driver | Not built. Nothing would prove who called, short of a secret in the script |
| **A batch script that only waits, and `srun --jobid` beside the driver** | One way to start pilots serves a new job and the driver's own. Their output still comes by Slurm's links |

A batch job still ends with its first node, so a mesh with spares tries `salloc` first. A job's state, nodes and time come from `squeue --format`. Only two things are
read from messages: the number in `salloc`'s "job allocation N", and whether a refusal was the controller's absence.

- **Slow or dead?** One limit of 20 s served both. Now the shell on each node speaks every 2 s until Python has started, a pilot does so for its agent, and on Ray the raylet's answer counts. Silence still has 20 s.
- **Firewall or dead?** If a pilot cannot be called, the holder asks it through `srun`'s input. One that answers there is alive.
- **The time limit.** The mesh is released, as an idle one is, a margin before the end. The margin is a guess made large: 15 s, 2% of the job, the arrays at 10 MiB/s a worker, and three of the longest batch.
  Cancelling at a fixed moment was ruled out on paper, since a stage that is cut short has written over its only input. So a job whose batches are longer than its limit cannot be helped, and is told so.

## Placement groups

A mesh is a bundle for each core, or one for each machine if it must be spread. What is kept of the old code:

- **A call to each raylet before placing.** Ray goes on choosing a paused machine until its health checks fail. Under TLS a gRPC server no longer speaks first, so the probe
  hangs up its own side and waits for the server to do so too.
- **Choosing a head**, since Ray cannot outlive its own without an outside Redis. The head also lists the machines that call it, for the store.

A recovery with no spare removes its group and asks for another, with fewer cores if need be. Ray would move the lost bundles by itself, but only once it had given the machine up.

**Ray can lose cores for good.** A group that is removed while a raylet is reserving its bundles keeps them (Ray's issue 64693). Fuzzing the head found it: two of four cores were gone
after the first caller that hung up at once. A holder now waits until Ray is not placing its group. That narrows the race to the gap between two calls, and does not close it.

**Ray under heavy load.** Beside a campaign of faults, Ray once dropped an actor before it ran, and once stopped answering after a hundred drivers had hung up at once. In twenty more
runs of that test beside busy loops, five failed because an agent took over 20 s to start. With two copies of the test and five busy loops on one core, both failed that way. Three causes were found:

- Ray runs its workers at a niceness of 15, which pilots, agents and our workers inherited. They had 0.5% of that core, where a busy loop had 12%. `skerry node` now sets it to 0.
- A start had 20 s, however alive the machine was. Now only silence has.
- A node killed its own Ray if that took 90 s to start, which we saw, or if for 20 s no probe of it was answered within 1 s. That is probably how Ray "stopped answering". The limits are now 300 s, and 4 s for each probe of the head.

With those changes, both copies passed under the same load. The dropped actor has not been provoked again. A holder asks for another.

**Taking turns.** Our queue let a large mesh reserve cores, and Ray starts whatever fits. On one busy computer, with nearly five times its cores asked for, a mesh of two cores waited over a minute
behind meshes of one. We first changed the forty drivers to suit, which hid the fault; that is undone. Now each holder keeps its own group off every machine while an older one is overdue (`turns.py`).

- A total of cores is not enough to say that the older one could start. A worker that needs a machine's memory takes a bundle of all its cores, and one notebook on each machine
  keeps it out however many are free. So bundles are fitted machine by machine.
- A mesh gives way only to older ones. Otherwise those that were held back would hold one another back, in no order.
- A mesh that is held back still has a group, which no machine matches, so that `skerry status` lists it.

**No private function is patched.** Ray swaps 127.0.0.1 for an outside address, and its switch against that forbids a second node. A follower takes the
address that faces its head, though, and `LOCALHOST` in capitals is not swapped. `[::ffff:127.0.0.1]` did not connect, nor did `LOCALHOST` with gRPC's own resolver. A test checks what `skerry up` listens on.

## Old against new, on real machines

Eight virtual machines of 4 cores, with the drivers and Slurm's controller on a ninth of 8. Slurm was 22.05, with its default scheduler and no control
groups. The network is slower than a real one, the processors vary, and each figure is from one run unless it says otherwise. "Old" is commit a94d961.

**Start-up,** in seconds from calling `Mesh` to a first sum, on an idle cluster. Each is the median of five.

| | Old | Ray | Slurm |
|---|---|---|---|
| 1 worker | 0.54 | 1.46 | 0.55 |
| 32 workers | 0.88 | 1.67 | 0.60 |

*Wrong guess:* that Slurm would be the slow one. It is Ray that lost most of a second, in [starting the pilots as actors](starting.md).

**Forty drivers,** by `benchmarks/cluster/forty_drivers.py CLUSTER --seconds 120 --seed 1`. On Slurm each was its own Unix user (`--users`), and checkpoints went to disk servers on the nodes.

| | Old | Ray | Slurm |
|---|---|---|---|
| Jobs, and those that were right | 741, 741 | 676, 676 | 359, 359 |
| Jobs an hour | 21,510 | 19,680 | 9,960 |
| Share of the cores that was held | 0.88 | 0.79 | 0.77 |
| A small job's wait: median, 95th percentile, worst | 0.9, 5.1, 12.8 s | 1.4, 6.2, 13.2 s | 7.6, 23.6, 29.2 s |
| Large jobs, and their median and worst waits | 9: 12, 54 s | 6: 30, 77 s | 11: 8, 14 s |
| The runaway was stopped at, of its share | 3.57 of 3.33 GiB | 3.57 of 3.33 GiB | 3.12 of 2.91 GiB |

In all three, the killed, the runaway, the idle and the suspended driver harmed nobody, and no checkpoint was left. Slurm serves in order, so large jobs wait less and small ones more.
The new columns also have a new way of computing, so jobs an hour do not measure the launcher alone.

**Faults.** Three copies of `benchmarks/cluster/faults.py --size 6x3x150x310` ran side by side, one on each engine, and met the same faults. On Ray the mesh had a worker on each machine. On Slurm
it had seven, and a spare. Seconds from the fault to the `MeshError`, and then to the end of `recover()`:

| | Old | Ray | Slurm |
|---|---|---|---|
| A worker is killed | 0.2, 1.4 | 0.2, 0.8 | 0.2, 0.8 |
| A worker is stopped | 15.2, 1.4 | 15.5, 1.3 | 15.4, 1.2 |
| A machine is paused | 16.8, 1.9 | 16.8, 4.3 | 16.3, 0.8 |
| A machine is cut off | 16.7, 1.5 | 16.6, 4.8 | 16.2, 0.7 |
| A machine loses power | 16.6, 1.2 | 1.1, 2.6 | 0.6, 1.0 |
| A cut between two machines | 16.7, 1.3 | 17.7, 2.5 | 17.9, 0.7 |
| The same, one way | 16.7, 1.0 | 17.6, 2.2 | 17.6, 1.1 |
| Ray's head, which is also the job's first node, is paused | 16.4, 17.5 | 19.3, 13.2 | 16.1, 0.9 |
| Ray's next head loses power | 0.3, 5.5 | 0.4, 6.2 | 1.0, 1.0 |
| The driver is cut off for 26 s | 16.2, 13.5 | 19.5, 9.9 | 16.5, 11.4 |
| ... and the last agent has ended its workers | 18.3 | 18.6 | 18.8 |
| A machine is paused as the mesh starts | 20 | 21 | 21 |
| The driver is killed, and the last agent has ended | 0.2 | 0.2 | 0.2 |
| Slurm's controller is dead for 35 s | | | No error; 39 runs finished meanwhile |

A machine that loses power is noticed at once only if something happens to be sent to it. Every recovery worked. The 416, 389 and 346 runs of the job each gave one set of bits, the same
for old and new on Ray. These faults were run before values were computed in stages. Not run on these machines: a cut in MPI's fabric, damaged bytes, ranks that all wait, and Slurm ending the job.

## Again, with turns and `sbatch`

The same sizes, on other virtual machines, so only the two columns compare with each other. Slurm had its default scheduler. Each figure is from one run.

| Forty drivers, with their first workload | Ray | Slurm |
|---|---|---|
| Jobs, and those that were right | 372, 372 | 266, 266 |
| Jobs an hour | 10,050 | 6,900 |
| Share of the cores that was held | 0.80 | 0.71 |
| A small job's wait: median, 95th percentile, worst | 3.3, 29.5, 41.8 s | 12.3, 30.0, 33.1 s |
| Large jobs, and their median and worst waits | 8: 19, 26 s | 9: 14, 23 s |

All four misdeeds were contained on both, and Slurm recorded all 272 jobs as completed. On Ray the worst wait of a large mesh fell from 77 s to 26, and small ones pay for it:
half as many jobs ran as before. Slurm's figure fell by 31%, so some of that may be the machines. We did not run Ray without turns beside it.

They ran once more with the present scheduler, at `477752a` with changes to the head, on 16 two-core machines and one of eight cores for the drivers. Jobs an hour fell by another 13 to 15% on both engines. The machines were
different again, so the cause is not known.

| Forty drivers, with their first workload | Ray | Slurm, as forty users |
|---|---|---|
| Jobs, and those that were right | 324, 324 | 233, 233 |
| Jobs an hour | 8,550 | 6,000 |
| Share of the cores that was held | 0.81 | 0.70 |
| A small job's wait: median, 95th percentile, worst | 5.8, 30.0, 39.7 s | 17.2, 28.5, 32.5 s |
| Large jobs, and their median and worst waits | 8: 20, 30 s | 9: 18, 24 s |

All four misdeeds were contained, no checkpoint was left, and no mesh had to recover.

**The four faults that had not been run.** Four copies of `benchmarks/cluster/faults.py --mesh 2x4 --machines 8 --size 6x3x150x310 --deadlock` ran side by side, and
`tests/chaos/real/links.py` harmed one machine's links. Seconds to the `MeshError`, and then to the end of `recover()`:

| | Ray, TCP | Ray, MPI | Slurm, TCP | Slurm, MPI |
|---|---|---|---|---|
| Every rank waits for the next | 22.0, 0.7 | 21.5, 2.4 | 22.0, 0.5 | 21.5, 2.1 |
| One machine's MPI ports are cut, for 28 s | No error | 21.3, 8.3 | No error | 21.5, 7.4 |
| Two words of a packet are swapped | 0.01, 1.8 | Not hit | 0.02, 1.6 | Not hit |
| `scancel` | | | Not struck | 0.3, 4.4 |
| Pre-emption | | | 0.2, 1.9 | 0.2, 4.2 |
| The time limit, from when Slurm acted on it | | | Under 1, 1.6 | Under 1, 3.7 |

The 617 runs of the job all gave one set of bits. Twice a mesh reported a cut on the very path that the injector was diverting, having opened meanwhile. We take
it that its link got another interface's address, and changed the injector; eight more diversions gave no cut, but no mesh on Ray opened during them.

**A job of three time limits.** The main job at 16x8x724x1444 on 4x4, 33 times over, with `job={"time": 1}` and disk servers, ran in three jobs of 35 s each. It took 105 s, against 80 s in one job, with the same bits.

**Still weak.**

- For minutes after a node dies, Slurm still hands it out. A new mesh then fails in 11 to 20 s, naming the node, and tries another only under `on_failure="recover"`. A job that had such a node
  stayed "completing" for over a minute after the node was back, and a new job that needed all eight waited 71 to 109 s in three of four cases.
- Once, in a run of the forty drivers on one overloaded computer, an agent ended with no fault injected. Its mesh recovered, and three more runs did not repeat it. The cause is still unknown.
  In one later run, on four busy cores, two meshes lost an agent or a pilot as they started, and tried again. Five more runs with Ray's logs kept did not repeat that, though one had only 3,500 process
  numbers, to show up any signal sent to a stale one. The kernel had killed nothing for memory. An agent that crashes now sends the driver its traceback, and a pilot that cannot start one says why. [Later](shrinking-the-system.md#why-an-agent-ends) we found why the errors had said so little.
- On a computer that is overloaded several times over, the forty drivers' notebook can wait until the run is over, and then has nobody to give way to. That failed one run of three on four busy cores.
  With two clusters on those cores, the queue took over 300 s to drain, and large meshes gave up.
- Nothing here has been run on more than eight machines.
