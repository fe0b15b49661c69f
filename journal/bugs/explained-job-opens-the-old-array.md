# An explained job opens the array that it has replaced

Kind: promise. State: open.

Found by a model tester, as a lead.

## How it shows, and why

After `sk.to_zarr(..., overwrite=True)`, `sk.open_zarr` gave the old shape, and the rest of the job was planned with that. A write that is only counted leaves the old array in view.

No fix has been tried. The explanation could note the place, and stop at an opening of it.

## Still failing

`explained_job_does_not_open_the_array_that_it_has_replaced`, in `tests/tools/cases_explained_writes.py`.
