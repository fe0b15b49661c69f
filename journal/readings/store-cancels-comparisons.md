# Trying to break the fixes to the store, to cancelling and to comparisons

A tester who wrote none of them read twelve fixes, and ran them beside e6a87bc, with real servers and drivers. The 15 scripts that first showed those bugs all pass.

## What broke

| Find | New since e6a87bc | State |
|---|---|---|
| [A removal lost a save that was waiting for its workers](../bugs/removal-took-a-waiting-save.md) | Yes | Fixed |
| [A first folder that was copied to a new drive dropped its further drives](../bugs/copied-first-folder-dropped-its-drives.md) | Yes | Fixed |
| [A loaded array never asked servers that had moved](../bugs/load-never-asks-new-machines.md) | No; the fix missed it | Fixed |
| [Integers that are reduced as floats met NumPy's bug](../bugs/reduce-met-numpys-bug.md) | No; the fix missed it | Fixed |

## What held

- **Errors come within 30 s.** Servers were killed, or killed and paused, before a save and during one. The error came 15 to 16 s after a death, and 26.5 s after a death and a pause together, where it had taken 19 s.
  A first run seemed to give 31 to 42 s, but that counted 16 s of the test's own function.
- **Sharing.** In 78 random rounds of saves, shares and removals, about half of them during a waiting save, the owner and a second person always got what a model said.
- **A waiting save** was right through a later save, a killed worker, a restarted server and a wait of 17 s. That was so with this release's servers and with 212931b's, and with a driver of 212931b saving and loading beside it.
- **Further drives** outlasted an upgrade, a downgrade, a drive added by 212931b, and a move that left a link.
- **Ctrl-C** stopped 15 kinds of function within 0.4 s, as before, and left the workers sound.
- `==` and `!=` with 39 kinds of operand gave nothing worse than before. Of 1,344 reductions and accumulations none gave other values than NumPy's, though `arctan2` of complex numbers is refused.

## Costs that were measured

Two kinds of function no longer stop at once, so that their workers may be replaced after 10 s. One waits in the very frame of an `__enter__`, and used to stop in 0.04 s.
The other does nothing but try an import that fails, and used to stop in 0.6 s. Both meshes went on rightly. That is [an open bug](../bugs/cancel-waits-for-enter-or-import.md).

## A second reading of 33a53fc5 and c11782bf

Both changed tests are in 33a53fc5, and **both are stricter**. c11782bf only records them in the journal.

- The checker's new excuse for a second store is the old one with one more condition. With the old one put back, the new forged violation is missed.
- `test_nothing_looks_at_the_stack_of_a_replay` fails in both its forms if the guard is taken out. If the look is bound early, only the new form fails. Both pass on the unchanged code.

## Leads

- A removal still takes a save that has reached the store, which then returns with nothing saved. That is one valid order of the two, and was so at e6a87bc, but a save may compute for hours there. saving.md now says so.
- The time for which a server has refused connections is not carried from one attempt at a save to the next, as a silence is. Faults that follow one another may therefore pass 30 s.
- A function that waits on a `ThreadPoolExecutor` is slow to stop, as it was at e6a87bc.
- Floats compared with pandas' `Timestamp`, `Period` or `NA` give one bare `False`, as they did before.
- Nothing was tried on a cluster's own nodes, on Slurm, on a bucket, or with more than 64 ranks.
