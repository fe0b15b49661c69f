# Forty people on one cluster

*The queue has since gone: see [Slurm and Ray own the cluster](engines.md).*

**The problem.** The queue had met only a simulated clock, and three things could hurt a bystander:
memory that `memory_limit` cannot see, a suspended driver, and a dead driver's checkpoints.
`benchmarks/cluster/forty_drivers.py` does each with real processes.

## The queue

Nobody states a running time, and nothing is pre-empted. So the one knob is how long small meshes
may pass a large one. These figures are **simulated**, with the real `schedule`: 32 cores; 3 drivers
of 32, 16 and 16 cores, with jobs of 15-45 s and pauses of 60 s; 37 of 1 or 2 cores, with jobs of
3-12 s and pauses of 3 s; three seeds of 30 minutes. Only the chosen policy ran on real machines.

| Handicap for the whole cluster | Jobs an hour | Small: median, 95% | Large: median, worst |
|---|---|---|---|
| 0 s, or by arrival | 4,611 | 9, 67 s | 31, 91 s |
| 15 s | 5,436 | 8, 56 s | 35, 99 s |
| **60 s** | 6,328 | 4, 47 s | 58, 118 s |
| 240 s | 8,468 | 0, 20 s | 123, 280 s |
| None: smallest first | 11,115 | 0, 3 s | starved for the whole run |

There is no knee. Jobs an hour rise only because small jobs displace large ones: 90-96% of the cores
were held in every row. We kept 60 s, the longest tried that starts a large job in two minutes.

**One long job stopped everybody.** A mesh that needed the whole cluster kept all other cores empty
while it waited for a one-core job. With one such job of 900 s added to the load above:

| | Jobs an hour | Cores held | Worst small wait | Worst large wait |
|---|---|---|---|---|
| Always reserve | 3,368 | 53% | 882 s | 901 s |
| **Not while earlier meshes, over a minute old, are in the way** | 7,281 | 95% | 97 s | 912 s |

The earlier meshes are a finite set, so the large one still starts: it waits for them, and then for
those that slipped in. If one of those is long too, cores idle again. Only pre-emption or stated
running times would cure that.

## Runaway memory

These were weighed, and only the last was built.

- *The kernel's killer*, with workers marked as its first choice, acts only once the page cache is
  gone and everyone has suffered.
- *Control groups* are exact, but a node that an ordinary user starts often cannot make one.
- *`RLIMIT_DATA`* counts address space. A donated source keeps its addresses while its pages go back,
  so sound jobs near their limit would fail.
- *The host's look each second* is too late: four workers fill gigabytes in that time.
- **A look whose interval shrinks with the room that is left**, to 20 ms (`cluster/ration.py`). On real
  machines, with a ceiling of 3.56 GiB, the runaway was stopped at 3.57 GiB in both runs.

The ceiling holds even when the machine has memory to spare, so that a job's fate does not depend
on who else is running.

## Silence

A suspended driver kept its cores for ever, since the lease ran in the driver. Drivers now tell the
broker each second that they are awake. A sleeper's workers can be ended with no checkpoint, because
its record can make the arrays again. With a lease of 5 s and a deadline of 15 s, that took 20 s.

The same reasoning is wrong for checkpoints, which may be a sleeping notebook's only copy. So they
have no expiry, and the head never judges from a closed connection, which a tunnel can cause. A
shell beside the driver waits on a pipe that only death closes (`driver/recovery/janitor.py`). It
can leave rubbish, if it dies too, but cannot remove a living driver's data.

## What else broke

- *A lost head failed everyone in the queue*: 17 of 375 jobs, on one computer, although they had
  `on_failure="recover"` and had not begun. That option now covers the first start, and 376 of 376
  came right. On real machines the same retry saved a job that was placed on a machine just as it
  was cut off.
- *A recovery on a busy cluster took too few cores.* After 6 s it settled for what was free, found
  that their memory was too small, and told the user to add a machine. It now queues for enough.
