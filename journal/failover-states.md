# Failover as a pure state machine

**Problem.** Failover's decisions lay in `successions.py`, `cuts.py`, `pace.py` and `Session`, among their sockets and threads. One machine's state was a record of
17 fields, and each new path had to be right for every mix of them. Notices, sick machines and an elastic mesh were all to be added.

**Outcome.** `cluster/failover/` has one entry, `Failover.step(now, event) -> list[Command]`. The import lint keeps clocks, threads, sockets and files out of it.
The rewrite changed no byte on any link in [the simulator](failover-simulator.md): the digest of 10,000 seeds was `7009b55fb9c8c75f` before and after. Behaviour changed only afterwards.

## Where things are

| File | Its job |
|---|---|
| `events.py`, `commands.py` | All that goes in and comes out, as frozen dataclasses. Messages from the control tree are events as they are |
| `states.py` | The mesh's modes, and a machine's two axes |
| `state_machine.py` | `step`; batches, epochs, cancellation, stalls, and when to fail |
| `triage.py` | Which machines get a replacement. It asks `stragglers.py`, `deaths.py` and `notices.py` |
| `replacements.py`, `orphans.py` | One replacement's transitions, and the agents below a lost one |
| `partitions.py`, `epoch.py` | Cut links; what is known of the batches that a replacement would repeat |
| `cluster/coordinator.py` | Performs the commands, and holds the links and the history's file |

`Relay` still times each link's silence, since agents need that too. It only measures, and its verdict arrives as a `Failed`.
The driver still reaches the coordinator as `session.successions`.

## One turn of the listener

1. It reads every ready link, and each message is an event.
2. If a tick is due, it sends the launcher's trouble and each overdue agent as `Failed`, and then `Tick`.
3. It passes on what threads have posted: `Launched`, `LaunchFailed`, `Dialled` and `DialFailed`.
4. `Turn` makes transitions until none is due. Reports that are still unexplained give `Investigate`, whose answer `Findings` may give `Fail`.

It sleeps until the next tick, a suspect's deadline, or the end of the wait for a first-hand cause. A thread that posts rings a doorbell.

## The mesh's states

| State | Left by |
|---|---|
| `Running` | `CancelAsked`. During a real loss that fails the session |
| `CancelDeferred` | The last planned replacement catching up |
| `Cancelling` | `Resumed`. The script keeps the deadline |

Beside those, the mesh may be starting (`finished < 0`), holding for a cut link, or waiting for a first-hand cause, and its epoch is whole, broken or absent.
Failure is the session's, since the script can also close it. A restart is no command: the supervisor sees the failure.

## A machine's states

| Verdict on the old agent | Left by |
|---|---|
| `Suspect` | An answer (called off), or its deadline |
| `OnTrial` | Its replacement winning; its clock; any suspect, notice or loss that may need the spare |
| `Leaving` | Its replacement catching up, or 3 s before the notice ends. It is a `Suspect` while it is silent |
| `GivenUp` | Final. It may be planned or sick, and counts the attempts |

| Replacement's progress | Left by |
|---|---|
| `Launching` | `Launched`. After `LaunchFailed` it is tried again if an agent could not be called, or in place if a sick machine's ranks have no other room |
| `Shadowing` | `GivenUp`, caught up or not |
| `Fencing` | Every worker's `Fenced` |
| `CatchingUp` | Finishing the last batch that the old agent was sent |

A team's `Gate` holds it before users' code in any of the last three.

## Questions in mid-step

| Question | Options | Chosen |
|---|---|---|
| The work at risk | A callback; a field of the event | A field of `Tick` and `Turn` |
| Which calls are still needed, which walks the graph | Always carried; asked by a command; carried only when wanted | The last. `awaits_script` says when |
| Whether a batch runs users' code, and how long batches took | A snapshot of the history in each event; the machine keeps those facts | `Epoch` keeps them, and `History` is only a file |
| Eviction and the engine's diagnosis, which may block | Carried by every turn; asked by a command | `Investigate` and `Fail` |

## What changed afterwards

| Change | Before | After |
|---|---|---|
| A silent child of a silent parent | Two deadlines, 31 s | 17 to 18 s, and 20 to 21 s with a silent grandchild too (simulated) |
| A replacement whose machine is lost, or cannot be called | A restart | Another replacement, up to three in a row |
| A thread's outcome | Seen within 20 ms | At once |
| A replacement beside a suspect | Possible | Only if no other machine has room |
| A trial that is called off while it launches | Held its spare | Frees it at once |
| A restart after a straggler's replacement died | Blamed the slowness | Gives the death |
| A machine whose workers keep being killed (`sick_machine`) | The job raised after 22 to 28 kills | It finished after 4 |
| A node gets SIGTERM after 20 s of work (`machine_gives_notice`) | A pause of 12 s | 1.8 s with `--grace 19`, most of it a checkpoint (one run) |

The scenario `losses` now draws cuts from a parent, unless the two machines hold neighbouring ranks.
The figures of the last two rows' "before" are an earlier study's. The others were taken on three shared cores.

- **Children.** To call an agent used to adopt it. Now the driver's first word on that link does, so it can call at the first suspicion and hang up after a false alarm. No new message was needed.
  A call that fails counts only once the parent is given up, or a firewall between the driver and a sound child would make a loss of a false alarm.
- **Lost replacements.** The lost member is simply given up as any agent is. Its old record must stay until its fence is complete, even with no member left: an orphan that is adopted late learns only from that order to drop the first lost agent.
  A replacement that fails on a sound machine is not tried again, since other results or too little memory would recur, and a restart can lower the limit.
- **Sick machines.** Only SIGKILL counts, so a function that crashes blames nobody. Deaths are kept by the launcher, so they add up across restarts. A restart leaves the machine only if a spare is idle.
- **Notices.** A shadow is no faster than the machine that it follows, so with one rank to a machine it never catches up with a long epoch. A notice therefore first asks for a checkpoint and an epoch, and waits for those for half of its time.

## What is left

Each costs a restart or time, and none gives a wrong answer.

1. A cut during replay from logs is neither held nor blamed, since `net/feeds.py` notes no cut.
2. Orphans leave after 8 s if the driver is suspended meanwhile, and become further losses.
3. Survivors take a lost machine's ranks only if they have room for the whole limit. To go by need, the limit must be lowered on the script's thread before any later batch is planned.
   And until a mesh can grow back, crowding would slow the rest of a job for which Ray's restart finds a new machine.
4. A script that is away, or in one long wait, makes no checkpoint on a notice. Slurm's warnings are not taken as notices.
5. A promoted replacement that falls silent has no shadow of its own before its deadline.

`min_cores`, `scale` and growing back fit as one more verdict, like `Leaving`, whose `Launch` names the machines to spread over.
