# A simulator of failover, and the faults that it found

**Problem.** Failover is to be rewritten as a pure state machine, and then to gain notices, sick machines and an elastic mesh.
Its tests used real processes, so each took seconds, had a handful of machines, and met a race only by luck. A trial simulator had
found two faults, but it patched about twenty names, caught two of four planted bugs, and had no cancellation, cut links or spares.

**Outcome.** [The simulator](../tests/cluster/simulator/README.md) takes about 45 ms for a seed of 2 to 12 machines, and 14 to 27 s for 31 losses or fewer among 1,000.
It catches 18 planted bugs. Six faults were mended. Each cost time or a restart, and none gave a wrong answer.

## How it runs the real code

| Option | Verdict |
|---|---|
| Patch the modules' names, and call the loops' parts from events, as the trial did | The loops themselves go untested, and a launch or a call cannot take time |
| Real threads that pass a baton | Not built. It needs a thread for each agent, and the kernel for each switch |
| **Greenlets, behind one `Runtime` of six callables** | Chosen. `Session._follow`, `Agent.serve`, `Spares.start` and the script's waits run as they are written |

Messages are really encoded, since an agent edits answers that it has already sent. Each link draws its own delays, and the digest is kept for each link,
so that a rewrite may serve different links in another order. The digest of 10,000 seeds stayed the same across a small refactoring, and with two or three processes.

## The faults

| Fault | Found by | Mend |
|---|---|---|
| Silent machines were given up one in each tick. An agent also left its subtree out of that tick's heartbeat | The trial | A tick reports them all |
| A machine that was lost with its child restarted everyone | The trial | Each orphan is called by itself, and adopted as it answers. One that does not is another loss |
| Grandchildren waited 8 s for a driver that needed a whole deadline to find their parent lost | Reading, for that mend | They wait two deadlines more for each agent above their parent. Below 1,057 machines there are none |
| A loss that was reported to a dead agent was never reported again | The same | An orphan repeats its failures, as it does its answers |
| A machine died below a silent one. Its neighbours' links broke, no cause came in 3 s, and everyone restarted | 4 seeds of 2,000 | That wait stands still while the machine is hidden, and allows 2 s for each level of the tree |
| A second machine fell silent late in a stall, and "no rank has made progress" came before its deadline | 1 seed of 4,000 | While a silent machine has a successor, a stall may last twice as long |

Simulated seconds from the loss to the last promotion, among 1,000 machines that go without a word:

| Lost | Before | After |
|---|---|---|
| One | 16.4 | 16.4 |
| A rack of 31 | 47.8 | 16.1 |
| 31 at random, none with its parent (four seeds) | 17.3 to 22.0 | 16.9 to 17.1 |
| 31 at random, some with their parents (three seeds) | A restart | 31.0 to 31.1 |

**The last row takes two deadlines,** because the driver learns of a silent child only by calling it, and to call an agent is to adopt it.
Probing the children as soon as their parent is suspected would mend that. It needs a new message, and was left for the state machine.

## 10,000 seeds

None broke a check. Their digest was `e45fd69841a94789`. Half of the seeds allow a restart, and most of those are harsh on purpose.

| Outcome | Seeds |
|---|---|
| Finished | 7,499 |
| Raised within 30 s, under `on_failure="raise"` | 834 |
| Restarted: cancelled work, or a lost log | 418 |
| Restarted: an audit, a log lost late, or a function that may not be repeated | 515 |
| Restarted: no room | 226 |
| Restarted: a loss during start-up | 162 |
| Restarted: mostly, a successor was lost too, or could not be called | 203 |
| Restarted: that was sooner | 63 |
| Restarted: a link stayed cut | 57 |
| Restarted: no progress, or another reason | 23 |

Nor did any of 24 seeds with 1,000 machines break a check. The five new tests on real processes each passed 20 times, on cores that they shared with that run.

Most of the stalls that I traced had a link cut while a successor read its peer's log. `net.feeds` notes no cut, so that is neither waited for nor blamed. It is still open.

## Wrong turns

- **I had the relay hold back every batch while an orphan was missing.** A planted bug that removed this was never caught, because it does nothing: the handover awaits the orphans' workers, and no batch ends before it. It was deleted.
- **Removing the filter on replaced workers' replies was not caught either.** A stale reply always comes before the fence on the same link, so the successor's overwrites it. The planted bug now also lets the first reply win, and a family of seeds loses a machine just after it has answered.
- **A link that was cut one way first delivered the other way for ever.** An agent then seemed alive while it heard nothing, and the mesh stalled. TCP stops once an acknowledgement is missed, and now so does the model.
- **I counted a cut between an agent and its parent as a lost machine,** and required no restart. Their ranks may be neighbours, and then it is a cut link, which is documented to restart. That harm is now drawn only where a restart is allowed, or where it is short.
- **My first exact test of the broken links passed without its mend,** since the dead machine's neighbours were themselves stuck.
- **Half of the first version's time went on `poll_briefly`,** which spins in real time. Simulated agents now have no cores of their own.
