# A reading of only copies, writes and checked spill, and of the pandas, SciPy and flox wrappers

The reader is a model that wrote none of it. It read [the pins and `persist`](../only-copies.md), [the admission of writes](../admitting-writes.md),
[checked spill](../bugs/spill-damaged-meanwhile.md), [pandas's entrances](../pandas-entrances.md) and [SciPy's policy](../bugs/scipy-ignores-nan-policy.md).

## The changed fault tests

All four are approved, as are the changed tests of writes, `persist` and held datasets.

| Test | Why |
|---|---|
| Cancelling an upload with no copy | It is stricter: the old scenario must now be right. The old error is still asserted, for a damaged copy |
| A full disk, as an array with no descriptor is shielded | The fault and the check of the elements are the same. Going on unchecked was the bug |
| A cap on data | The cap is the same. The refusal is the new contract, and its advice is followed |
| Recovering a persisted array with no copy | It was an expected failure. The values must now be right, whether or not `persist` returns |

## Found and fixed

- **A step that omitted `trims` did spill unchecked.** Workers logged every spill file that they made with no shield. In the random programs, an elementwise step stored a lazy operand in one.
  Kernels no longer have the flag: all but views are shielded. And the executor now checks a result's checksums where it used to take them, so an unprotected write raises.
  That reads the same bytes as before. The shields were not timed. The first version refused `unique` of repeats, which leaves writes in the unused end of its result.
  Shielding every task too was not tried, as a sort writes too much in one call. So a future task's scratch, though not its result, could still go unchecked.
- **`persist()` lost short variables of dates** once the driver's 256 MiB were used up. They were handed to the mesh, which leaves such dates in their file.
- **The campaign of random programs could not spill.** Its cap of 2 GiB was below the default `memory_limit`. Its meshes now state a limit, and the refusal says that the limit takes from the cap.
- **SciPy's p-values of single-precision samples became 0** where NumPy's arrays give 3e-232. Of 148 calls, 27 had too narrow a dtype. It now comes from the first line, as SciPy's does.
- **A 0-d array hid its NaN from pandas** in 13 entrances, and raised in 6. Reading it as NumPy's 0-d array left 4 wrong, so it is read as a scalar.
- **A dry run's table denied having gaps,** in 54 entrances. Asking now raises. Refusing to make the table would have ended dry runs that only print it. This takes two more patches.
- **A grouped `any` of complex gaps** differed from flox's default engine.

## Seen and left

- Writes to arrays too large to keep: 22 kinds, on a file, a save and a constant, with no spill. None was wrong, and each that left its array unreadable at 1df7273 is now refused on its line.
  After some, such as `x[5, 5, 5] = 9`, the whole sum is refused, as it was then. For three of those every slice was read, and was right.
- Damage to spill within a sort can fail the whole mesh, where other steps spoil only their result.
- Of flox's 26 statistics that were tried, only variances, medians and one engine's extremes differ, in groups with infinities. Ours are what NumPy's functions give.
- SciPy itself refuses a mix of NumPy's samples and ours. DataArrays were right in all 148 calls. Integers differed in four calls, on a sample with a constant column.
  `shapiro` of one line with `omit` raises `TypeError`, and a dry run refuses `nan_policy` for one line.

## Also run

282 random programs passed after the fixes: 250 general, 14 staged and 18 over files. So did ten outside cases on spill, `persist` and Ctrl-C.
Twenty Ctrl-Cs at random moments in a loop of writes to uploads with no copy lost nothing, with and without spill.

Not tried: a real machine that never overcommits, a cluster, and the outside cases on other subjects.
