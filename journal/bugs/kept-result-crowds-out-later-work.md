# A function's result that was kept unasked crowds out later work

Kind: promise. State: open.

Found by a model that compared docs/memory.md with P61.

## How it showed, and why

With `spill=False`, a program runs under a limit of 24 MB and of 48, and is refused under 42. With that much room its function's result of 21 MB is kept.
Other arrays that were kept unasked are given up before anything is refused. This one is not, as its function would be called again, and might give other values than were read.

A first guess at the limits was wrong: they had been tried in one process, and a second mesh there keeps the result under 24 MB too. Why was not traced.

No fix has been tried, for lack of time. It would have to make the choice to keep it independent of the limit, or check the second values against the first.

## Still failing

`functions_result_that_was_kept_unasked_leaves_room_for_later_work`, in `tests/ops/cases_kernels.py`.
