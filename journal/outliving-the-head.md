# A mesh outlives its head

**Problem.** When the head of `skerry node` was lost, every node killed all its processes, and every driver failed its mesh, though no instruction or array passes through the head.
In `benchmarks/cluster/hard_faults.py`, `head_lost` took 2.59 times an undisturbed run. On a shared cluster, one machine cost everybody's work.

Now a node spares its pilots when it leaves Ray, and the driver only warns. HEADLOST

## Who tells the next head

Only the last of these was built.

| Option | Against it |
|---|---|
| A node stays out of Ray until its pilots end | Its other cores are lost meanwhile, and the next head may have workers itself |
| The driver asks the next head for the machines that it has | A suspended driver cannot. One late node holds up the whole group. Nodes need a timer after which they give up, and that fails a sound mesh long after the fault |
| **Each node brings its own pilots** | A placement group for each machine and mesh. Removals take turns, 20 ms apart, so 512 machines should take 10 s to be free |

A node hands the order that started a pilot to each later head, which books those cores for as long as that link is open.
The driver comes separately, only to renew its lease and to hear whether others wait. The two meet in a `Tenure`, by the group's title.

- **No core is given out twice, because the node counts them.** A new head may place a queued mesh before it has heard of the old ones. The node then answers `Full`, and that mesh queues again.
  This needs no agreement between heads, so it holds when a cut has left two.
- **A link that closes no longer means "stop".** The head says `StopPilot`. A pilot that has lost its holder ends with its agent, and the agent already ends with its driver.
  A spare has no agent, so it is lost with the head.
- **The driver never hangs up on a silent holder.** A head that was only paused would take that for the mesh's end. So it renews on every link that it has.

## The store needs no Ray

A save asks the head for the machines, and would wait for Ray to start there and on each follower, which took 4 and 6 s. Disks are served all the while.
To use the last list without any head would fail a load whose chunks are on a machine that came since. So the driver takes a new head's list as soon as it has all who followed the old one, joined or not.
Otherwise it waits as before. This was not timed by itself.

## What went wrong on the way

A test and the benchmark each put a worker on a head that was meant to be too small. A node was listed as up once its Ray daemon answered, which is before Ray's head has heard of it,
so a mesh was shaped for a smaller cluster. That race was old. A node now counts as joined only when the gateway has seen it.

## Checks

`tests/cluster/test_adoption.py` has an idle mesh, a suspended driver, a driver that dies with the head, and a node that is full.
The outside check ran once, with seed 155247: the `cluster` world for 2.5 minutes, with two drivers, 586 calls and 20 faults. It logged the loss of a head twice, and found no violation. The change's author ran it.
