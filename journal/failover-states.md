# Failover's states, as the code has them

Failover is to become one explicit state machine. A model read these states, events and commands from the code while it built [the simulator](failover-simulator.md), and before reserves were added.
They are the rewrite's starting point. Nothing here has been rewritten yet.

## One turn of the listener

`Session._follow` works in this order, which a rewrite must keep if it is to keep the digests.

1. Read every ready child. `Done` -> `History.note`, feed progress. `Fenced` -> `hear`. `Entered`, `Overdue` -> answered at once. `Failed`, or a broken link -> `_reports`.
2. If a tick is due: launcher's `trouble`; every overdue child; `Paused`; `Successions.tick` (suspicions, false alarms, trials); `Cuts.watch`; the progress watchdog; MPI's deadlocks.
   Between ticks, while a successor waits for the deadline, it reports every overdue child.
3. `_mend`: `unexplained` (reports -> cases); **only if no first-hand report is left**, take threads' events and advance each case; `unexplained` again; reseat `Cuts`; pass on a deferred cancel.
4. `_judge` what is left.

It sleeps to the next tick, or 20 ms while there are reports or `is_starting`. Threads' events do not wake it.

## The mesh's states

| State | Encoded as | Left by |
|---|---|---|
| Starting | `relay.finished < 0` | Batch 0 done. Any loss is a `FalseStart`, never a successor |
| Running | | |
| CancelDeferred | `_is_cancel_due`: a *slow* machine has been given up | The last case concludes. A cancel during a real loss fails the session |
| Cancelling, round 1 / round 2 / Cancelled | `_cancelled_at`, `_entered` | `Entered` from every agent -> second `Cancel`; inventories; `resume`. **Its deadline is the script's** (`GRACE`, then `dismiss`) |
| HoldingForCut | `cuts.held > 0` | Healed (counts as a recovery), or 3 deadlines -> Failed with a suspect |
| Diagnosing | `_reports` all second-hand; `_firsthand` | A report is explained; or 0.5 s; or, with a history and `ends`, 3 s + 2 s a level of the tree, held while `may_explain` |
| Failed / Closed / Released | `failure` (`cause` only if failed; `RELEASED` after eviction or `dismiss`) | Final. "Restart" is not a command: the supervisor sees `failure` |

Independent of those, the **history** is whole, broken but kept (`not is_whole`; dropped at the next `keep` with nothing pending), or absent (after a cancel, `drop_logs` or a lost log; back only by `begin_epoch`, which any case refuses). It also has `awaits_verdict` and `runs_users_code`.

## A machine's states: two axes, not one

The *verdict* on the old agent is Suspect (no `cause`, no `trial`), OnTrial (`trial`), or GivenUp (`cause`, with `is_only_slow`). The *successors'* progress is separate:

| State | Encoded as | Left by |
|---|---|---|
| Launching | no `successors` | `_Launched`. Any verdict may hold, and change |
| Shadowing | `successors`, `repeats is None` | GivenUp -> promoted in the same turn, **caught up or not**. Raises if `awaits_verdict` or the history is broken |
| Fencing | `handover` | `awaited` is empty. It holds every worker of every agent *and of other cases' shadows*; retiring an agent removes its own. Finished batches are still fed meanwhile |
| CatchingUp | `repeats`, no `handover` | `is_in_step` (sent all; now gets broadcasts), and finished >= `repeats` |
| Held | `is_held`, **a flag on Shadowing, Fencing or CatchingUp** | Promotion clears it; it is set again; then `is_awaited` and `needed_calls` clear it for good, or fail it. No deadline while the script is away |

**Adopting is no state of the lost machine.** It is a state of each orphan: Called (`_called[key]`), which becomes Healthy (adopted at once; resent open `Promote`s, then unfinished `Work`), Suspect after 2.5 s, or GivenUp when the call fails. Promotion does not wait for it. The handover does, and that alone keeps a batch from ending without the orphans.
Three more sets are states too: `_spurned` (a suspect with no successor to be had; retried when a false alarm frees a spare), `_retired` (reports on it are dropped), `_refused` (only logs once). `_replaced_at` hides cuts for 4 s.
One case may have up to 8 successor agents, with new machine numbers. All successors are the driver's own children, with nobody below them.

There are other transitions too: a trial is called off by its clock, by any new suspect, or by any loss (its spare may be needed); a suspect or trial that is lost keeps its case; `forget` calls off every case without a cause; a successor that fails before a cause -> `_spurned`, and after one -> Failed, with no second try; a successor that is itself lost before it concludes -> Failed; `in_place` is chosen only at `_begin`, from `suspect is None`, and dismisses the old agent before the launch.

## Events

- From links: `Done` (its notes carry LogLost, audit and users' code; there is no separate event), `Heartbeat` (progress, `quiet`, and readings: `stopped` for 3 ticks, `busy`, `cut`, `doubted`), `Failed` (`secondhand`, `lasting`, `suspect`, `ends`, `about`), `Fenced`, `Entered`, `Overdue`, `Stop` from below or a closed link.
- From threads: `_Launched` (agents and their channels, or one error: launching and calling a successor are one job), `_Dialled` (one orphan).
- From the script's thread, **under the lock, and still writing fields directly**: `submit`, `cancel`, `begin_epoch`, `drop_logs`, `fail`, `close`. Without the lock: `resume`, `note_secured`, `dismiss`, `is_awaited`. `submit`, `begin_epoch` and `drop_logs` need an answer at once.
- Questions asked in mid-step, which a pure function must be given: `at_risk()`, `needed_calls()`, `is_auditing()`, `History.work` (can raise `OSError`), `launcher.trouble`, `was_evicted`, `diagnose`, `disk_of`, `ends`.

## Commands

Launch(old, generation, in_place), Dial, Dismiss, `hosts.promote` (blames or retires the *computer*), adopt and drop a child, `Start` to a successor, Replay, Promote (**one machine at a time**; `Fenced` names it by generation), Handover, Broadcast (`Work`, `Cancel` twice, `Paused`, `Overdue`, `Stop`), `note_failure(suspect)` and `cut_ends` (blame for the next session, one machine only), `on_fault`, counts, Log, ring the script. There is no Checkpoint or Notice.

## The agent has a small machine of its own

Uncalled -> Attached -> Orphaned (waits 8 s, and 2 deadlines more for each agent above its parent) -> adopted, at most once, or Leaving. Grace: 2 s after a failure about itself. It repeats its last 64 answers and its failures on adoption, and drops repeated `Work`.

## What is left

Each costs a restart or time, and none gives a wrong answer.

1. **A silent child of a silent parent costs two deadlines** (31 s against 16). The driver learns of it only by calling, and a call is an adoption. Either probe the children when the parent is first suspected, or take a neighbour's `cut` reading with an unanswered call as proof.
2. A successor that is lost, or cannot be called, after the old machine is given up restarts everyone, though spares remain. `Spares.start` retries only a failed *launch*.
3. `Spares` does not know which machines are suspects, so it may try one (4 s each), or put a successor beside a dying agent.
4. A trial or false alarm that is still launching holds its spare until its thread ends (by reading).
5. A cut during replay from logs is neither held nor blamed (`net/feeds.py` notes no cut).
6. If a slow machine's promoted successor dies, the restart's reason is still "has been keeping the others waiting".
7. Orphans leave after 8 s if the driver is suspended meanwhile, and become further losses.
8. The scenario `losses` leaves out every cut from a parent. [Only those between neighbouring ranks need that](promise-checks.md#beginning-on-purpose-and-the-order-of-saves).

## Using the simulator for the rewrite

`python -m tests.cluster.simulator --seeds 10000 --jobs N --digests`, before and after. Each link draws its own delays, so the order of sends to *different* links in one turn does not matter. Waking at once on an event, in place of the 20 ms poll, *will* change digests, so do that as a later step. Only `checks.states`, `checks._counted` and the planted bugs' texts (test_simulator.py) look inside `Successions` and the session's relay. The simulator sets `watchdog.now`, for its own thread only; `Agent` is subclassed for four methods that fork, watch or kill; `Hosts.runtime` is an attribute, so spares.py is untouched.
