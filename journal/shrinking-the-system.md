# Shrinking the launchers, the links and the store

The source had to lose 4,100 lines of code, and 1,300 of them were to come from `cluster`, `net`, `io/store` and the driver's shell, which had about 10,000.
One model that had written none of it read it all, to find jobs that were done twice, and to try whatever looked like lost data or a hang.

**The figure was missed by far: 170 lines went.** That is after the fixes below. Deleting the successor of a lost machine is [counted apart](mending.md).

## What was done twice

| Job | Before | Now |
|---|---|---|
| Starting one of our processes, giving it settings, and ending it | Agents by two pipes, disk servers by one, holders by a socket pair, each with its own loop for the end | `cluster/helpers.py` |
| Calling many peers at once | `connect_each` on a poll, the launcher's pool, the finder's pool, and the store's `in_parallel` | `net/threads.py`, over a `dial` that blocks |
| Waiting a while for a condition | Loops in `local.stop`, `places._end`, the agent, the Slurm step and the Ray group | `watchdog.comes_true` |
| Telling a stuck disk, holding back a failure during a commit, waiting for Ray's actors and for `srun` | Stamps of the clock, which counted our own pauses | A `Watchdog` each |
| Serving each caller on a thread | The pilot, the node and the gateway | `connections.serve_each` |
| Certificates; the tree of processes; an interface's address; the account's name | Two of each | `tls.certify`, and `linux.py` |
| A launcher that has no engine | Seven empty methods beside a protocol | The defaults of `cluster/launcher.py` |
| Who waits for whom | In each heartbeat, and again in its readings | The readings |

The renewal of pins keeps the plain clock on purpose, since a driver that wakes from a long sleep must renew them at once. So does a worker's short wait for
the compiler, which blames nobody when it ends.

## What was looked at and left

*Wrong guess:* that code written in haste by many hands would be full of dead parts. `vulture` found none. A search for parameters that are never passed and fields
that are never read found one of each. A search for repeated runs of six lines found only a list of imports.

| Idea | Why not |
|---|---|
| Probe Ray's daemons with a thread each, which saves 15 lines | Built and taken out. A thousand probes took 0.72 to 0.92 s of the processor, against 0.07 to 0.08 s on one poll (three runs each, on a busy machine) |
| A restricted unpickler in place of `net/values.py` | Pickle's own opcodes can exhaust memory or set attributes on what is allowed, and a worker may be another person's |
| One launcher, with a local mesh as an allocation | The local one is now 25 lines. Pilots and keys would only slow its start |
| SciPy's assignment in place of `seating._augment` | A large dependency for some 30 lines |
| psutil in place of `ProcessTree` | It lists all processes for each worker that is asked about, where we list them once a tick |
| One class for `Stalls` and `unless_hung` | They answer different questions: whether a device writes at all, and whether one call gets on |
| `messages.Start` in place of one imported name on each line, about 100 lines | It changes the count and not the design |

What is left is features and checks, each with tests, so the next 1,000 lines would have to be a choice among those.

## Why an agent ends

Twice an agent or a pilot had ended at start-up with no fault injected, and [nobody knew why](engines.md). **We did not see it again, so its cause is still not known.**
Ten drivers on one core opened 110 meshes of two machines, and eight drivers sharing two cores with a `skerry node` opened 88, on a computer with a load of 100 to 200.
Starts took up to a minute and more, and none failed. But reading found why the errors had said nothing, and several ways to such an end.
Those that are marked have a test in `tests/cluster/test_start_up.py`. Four of the fixes were taken out again, and their tests then failed.

| Way | What happened | Now |
|---|---|---|
| An agent leaves by itself, or crashes (tested) | Its report was followed by the end of its link, and "was lost: it closed the connection" could outrank the report | Its last word is the reason for the loss |
| It fails before it listens, as when a node's range has no free port (tested) | "did not start its workers", with the cause only in a log of Ray's | The error has its traceback |
| It is killed while it imports (tested) | The same | The error names the signal |
| The script ignores `SIGCHLD` (tested) | The agent inherited that, and crashed at its first `waitpid` | Our processes reset it |
| A pilot reads the order of a start that was given up, after that of the next (tested) | It ended the new agent for the old order's sake | It drops an order whose link has closed |
| A holder takes over 19 s to import (tested) | It was taken for lost, though agents and pilots are given 900 s | It is given as long |
| The engine ends the allocation while agents start | "it closed the connection" | The holder is asked, and its reason is given |
| Ray raises in the holder; a Slurm pilot cannot reach `srun` | They ended in silence | They say so |

## The fresh reading

It found no lost save and no wrong answer in the store. The commit, the pins, the abandoning of drafts, the lock of a shared folder and the guard were followed through by hand
with one disk lost, stale or damaged. Three things were mended from reading alone, and only the first has a test:

- `in_parallel` waited for ever if a call raised something that is no `Exception`, such as `Cancelled`. No present caller does.
- A rank that had failed dropped its buffers just before it ended, while a peer on its machine might yet copy out of one, and write that to a file. It now ends while it holds them.
- A listener's thread died if it could not start a thread for one caller, and the server then answered nobody.

Left as they are: a lease's age is the driver's clock less the file's time, so a driver whose clock is a minute ahead of a bucket's would take its own long save for
abandoned, and that save would fail. And a pin that only one of three disks took can be missed if that disk is then away, which takes two faults and gives a `StoreError`.

After these changes, 45 faults on local, Ray, Slurm and MPI meshes broke no promise. The checker had one complaint, that a kind of write had never succeeded: it was tried once, and met a Ctrl-C.
