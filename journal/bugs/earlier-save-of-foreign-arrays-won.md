# An earlier thread's save of Dask's or NumPy's arrays replaced a later save

Kind: lost. State: fixed.

Found by a model tester.

## How it showed

A thread saved a dataset of Dask's arrays. While that was being computed, the script saved a newer one under the same name. Both returned, and a load gave the older.

## Cause

A save took its place in the order at once only if one of its arrays was on a mesh, and even then only after its labels had been read and encoded.

## Fix

`sk.save` first finds its mesh, without reading any array, and takes its place.

## Cost

None that can be measured: it looks once more at each variable's type.

## Tests

`tests/io/store/cases_leave_to_replace.py`: `later_save_wins_over_an_earlier_threads_dask_dataset` and `later_save_wins_over_an_earlier_one_of_any_kind_of_array`. A second tester's case was the same as the first, and was dropped.
