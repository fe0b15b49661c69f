# One broker holds the Ray connection

*The broker has since gone: see [Slurm and Ray own the cluster](engines.md).*

**Problem.** Ray ends a driver's process when its head dies (after 61 s, in the earlier
measurements), so the connection cannot live in the analyst's. And forty drivers need one queue.

**Options.** Only the last was built; the others were ruled out on paper or from Ray's source.

| | Against it |
|---|---|
| A helper process beside each driver | A Ray driver must run on one of Ray's nodes, so a login node would need a node of its own. Each mesh would pay for importing and joining Ray, and the queue would still need a home |
| Ray's Client | More packages, and still a queue to house |
| Placement groups as the queue | They have no notion of turns, and would go on choosing a paused machine for the minute that Ray takes to notice it |
| **One broker on the head, reached over our own link** | If it dies, every mesh fails. But losing the head does that already |

On someone else's Ray cluster the same class runs as a detached actor, which a short-lived process
starts or finds. A mesh lasts as long as its link to the broker, so a dead driver needs no lease.

**Numbers.** On 8 four-core machines, with the driver on a ninth that had no node, a mesh of 32 opened
in 0.8 s. After a worker's failure a new mesh answered 0.8 s later.

**Which machines are alive.** A paused machine's kernel accepts connections, but only a running gRPC
server sends its greeting. So the broker connects to each machine's Ray daemon and waits for a byte.
That needs no process of ours there, and no tuning of Ray, whose own slow checks we leave alone so
that they never fire before a mesh's deadline.

**Choosing a head.** Nodes ask the listed hosts, and follow whichever leads; if none does, the first
that answers starts. There is no vote, as two heads can do no harm: the store has its own majority.
With the head's process killed or its power cut, a mesh answered again 4 to 6 s later. With it paused, 30 s.

**What went wrong.**

- *A restarted machine answers on its old port* before Ray lists its new self. All three times that a
  machine rejoined in the first run on real machines, the waiting mesh was placed on the old self,
  and failed to start. Now a machine that has been silent must run a task before it is trusted.
- *Ray's count of free cores lags.* A mesh opened just after another closed got 1 worker on one
  machine and 4 on others. On our own nodes the broker now goes by its own count.
- *Ray swaps 127.0.0.1 for an outside address*, and its switch against that also forbids a second
  node. `node/run_ray.py` replaces the one function, and a test checks what `skerry up` listens on.
- *Pinning the instruction set is not enough.* With the C library's fused loops turned off on one
  node, `sin`, `cos` and `pow` differed under the same NumPy. The sample worked at start caught it.

**The queue** knows no running times, so it cannot promise a start time and fill in around it. It
uses a handicap for size, then caps what later meshes may hold (`cluster/remote/queue.py`). [Sharing](sharing.md)
has the options and the runs.

**Still weak.** Every node asks the head for news each second, and its repair thread fetches the
whole list of machines from the broker. Neither has been run beyond 8 machines.
