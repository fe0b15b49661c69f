# A test of the work on starved machines, checked loops, kept memory and lost racks

A model tester did this in half an hour, on four cores of a shared machine. It found no loss and no wrong answer. Three lesser bugs were fixed, and each has an entry in bugs/:
`loop-state-waited-behind-every-check.md`, `kept-memory-filled-a-nodes-cap.md` and `slow-machine-did-not-count-towards-min-cores.md`.

| What was tried | Outcome |
|---|---|
| 17 jobs on six real nodes, two of them starved, with saves, kills, power cuts, pauses, cancels and notices | Every value matched NumPy. Trials mostly won within 3 s, so many faults came just after a promotion, and not during a trial |
| A loss with no spare left, and too little memory or too few cores on the others | A machine that had been replaced stood in |
| 19 saves on nine servers in three racks, with a disk or a rack paused, cut off, flapping or throttled | Each file had equal copies in two racks, on return and after the healing. Loads under the fault were right, and `verify` passed |
| Five saves on nodes, with a rack switched off or paused halfway | The same, on the surviving disks |
| 26 random loops inside `try`, each with a loose limit and with a tight one, some with a kill or a cancel | The same bits, and NumPy's values |
| 189 such loops in dry runs, before and after the change | The same 12 were refused |
| 42 of the campaign's programs | No failure |
| The new tests, 12 times on overloaded cores | No failure |

Not tried: a memory cgroup, `resume=` with checked loops, a real save that is long enough to call off a trial, and the queue of commits on real servers.

## Leads

- A late `put` unlinks its file and writes it again. If its disk has since become a holder of that file, a crash just then could spoil that copy. This was only read.
- If the others have room, a lost machine's ranks crowd one of them while a retired machine is idle. No trial starts while any machine is crowded.
- A trial that is called off for another machine's fault still triples the bar for the next.
- The lost rack's case asserts under 7 s. It took 2.3, 2.7 and 4.3 s on busy cores.
