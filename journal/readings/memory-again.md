# Moves, the limit and spill, read again

Read: `worker/spill.py`, the executor, exchanges and their rounds, the stages that release their inputs, `liveness`, `thick_moves`, `fitting`, `residency`, and every kernel that makes a result on disk.

## What held

- **738 random chains** of five moves, assignments, scans, sorts and products matched NumPy, on meshes of 1 to 6 workers. Every phased all-to-all was made a crowded one.
  Three quarters ran under a limit, with only 256 KiB of spill allowed to be mapped, so that results were written back all the time.
- **Sixteen kinds of work on 183 MiB of spill,** mostly along time, grew a worker by at most 61 MiB under a limit of 16.
- **Damage at ten moments of each of 34 more operations** raised or changed nothing, once the fixes below were in.
- **192 cancels, Ctrl-Cs and killed workers,** aimed at moves and assignments that give up their source, in memory and on disk, lost nothing. 126 cut the work short.

## What broke

- [A product on disk lost blocks](../bugs/product-on-disk-lost-blocks.md), with no error. So did 212931b. Fixed.
- [Damage went unnoticed](../bugs/spill-damaged-meanwhile.md) in more steps than were known: users' functions, scans, selections by a mask, `unique`, and reads of files and saves. Fixed.
- [A function's result, and time series, needed the pager](../bugs/late-pager-passes-the-limit.md). Partly fixed.

## Changed tests

`test_damage_ahead_of_a_scan_in_place_is_noticed` used `Spill.in_order`, which has gone. It now damages the file itself beneath a shield.
`test_time_series_from_spilled_maps_keep_to_the_limit` no longer skips its bound on an older kernel. The earlier changes to these tests have
their verdicts in [the](limit-design.md) [two](moves-design.md) readings before this one, and were not judged again.

## A second reading, of the shield

Read: `worker/shields.py`, every step that `trims` and every stage, for a write between a write-back and the drop of its pages. None was found. Transfers end before the
next `trim`, threads fill only unshielded files, and a stage has one thread while anything is on disk. On a sound disk, no value was wrong.

What held:

- A copy of the source that wrote back all the time, with the mapping read-only meanwhile so that any stray write would crash. It ran 81 random programs, 168 turns of cancels and kills,
  and 34 workloads over sockets and MPI with three threads, which gave the bits of a mesh with no spill. The workloads also held without `userfaultfd`, and with few descriptors.
- A write-back that failed or was cut short raised `StoreError` in each of the 13 kinds of work where it came.
- 434 random sums of an array and its transpose matched NumPy. The new order of the rounds was planned 74 times.
- 540 writes and reads from files under a sweep of limits, without spill, gave no wrong value and left nothing held.
- About 60 kinds of work on up to 512 MiB of spill kept to the limit by the kernel's count, but for one.

What broke: [sound work under `ulimit -d` or with no descriptor free, and the limit for a histogram](../bugs/shield-failed-sound-work.md), all fixed.
[Some files have no shield](../bugs/spill-damaged-meanwhile.md), which is partly fixed. [A damaged mask or ascending index](../bugs/damaged-index-fails-the-mesh.md) failed or hung the mesh; fixed.
So is [damage between two tiles, or to totals](../bugs/damaged-totals-go-unnoticed.md), which gave wrong values.

Not tried: swap, a worker that is not root's, a machine that never overcommits, and MPI over a network card that pins memory.

`test_damage_ahead_of_a_scan_in_place_is_noticed` is as strict as before. It fails if a write-back does not check what it replaces.

## A last reading, for false alarms

On a sound disk, nothing was said to be damaged, and no value was wrong. Over 1,200 chains of up to four of 49 operations matched NumPy under limits of 1 to 4 MiB, in eleven dtypes, with NaNs and signed zeros.
So did the bits of 428 random programs that were short of memory. A spilled index that was out of bounds raised `IndexError`, and negative ones worked. Errors in tiles, indices and masks kept their own types.
No descriptor was left after 46 cancels. `test_spill.py` is as strict as before, and `test_damaged_spill.py` is new.
