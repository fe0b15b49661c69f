# An array that came from the store, or from an assignment, was never given up

Kind: promise. State: fixed.

Found by the random programs, as seed 8200456. 1df7273 accepts that program, but has the same list of steps.

## How it showed

With `spill=False`, a program was accepted under 21,150,721 bytes and refused under 27,371,521.

## Cause

The larger limit had room to store two arrays that nobody had asked for, and they crowded out a later read. Such an array was given up only if every step
on its way was on a list, and there were no more than 64. A load from the store was not on it, and nor was an assignment, of which `gradient` has two.
We first suspected the ladder in `passes/fitting.py`. It only decided which arrays were stored.

## Fix

The list is gone. Whatever a recovery could compute again may be given up, however long its way (`driver/memory/unasked.py`). So a batch is refused only if it
does not fit with all such arrays pending, and that state is the same under every limit. It is tried on a copy of the graph, which replaces the guess at
whether enough could go: a refusal now costs no array.

An array that had been waited for stayed unless it was larger than what was needed. That missed two arrays of which a smaller limit keeps one. It now stays only if
more is needed than the program has ever held. With no such rule at all, `mesh.wait()` gave up one array to make the next, where two tests expect a refusal.

`explain` copies an argument without its lineage, and forgot that it had been persisted. So it gave the copy up, and then either accepted what a run refuses, or raised a `ValueError`
about `zip()`. Such a copy now stays, even where the real array could give way.

**This is not a proof.** An array stays if losing it is possible: it took a user's function, its file has changed or has no version, its saved array is no longer current, or its lineage has been cut.
At first a load was trusted for its pin, but a pin can lapse, and a store that may only be read takes none. And from one state, the planner
tries the schedules of only a few smaller limits, and not of all.

## Cost

Before a refusal, a copy of the lineage's nodes, and a plan each time that half as many arrays again have gone. The state of a long loop may now be computed again, where the work was refused.

## Tests

`tests/driver/test_unasked.py`, and `tests/programs/kept/8200456.txt`.
