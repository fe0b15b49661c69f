# Disks of a used backup pass for the store's if they start first

Kind: lost. State: open.

Found by a model tester.

## How it showed

Two of three disks were put back from a backup in which a name had been removed, and started before the third. The removal spread to it.

## Cause

They note their new places at once, and then no longer seem to have strayed.

## Fix

No code was tried. To drop that condition would also refuse an old disk that had only been replaced for a while.

## Tests

`tests/io/store/cases_copies_left_behind.py`: `disks_of_a_copy_are_refused_though_they_start_first`.
