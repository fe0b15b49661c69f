# A colleague who is quick can still lead two kinds of NetCDF write to another of my files

Kind: security. State: open.

Found by the reader who wrote [this review](reading-store-again.md).

## How it showed

In a folder where Bob can write, Ann called `to_netcdf(compute=False)`, and then wrote a dataset that had one of Dask's variables beside ours. Each time Bob put a link
to her `.profile` at the name that xarray was about to open, and the write replaced that file. A link that is there beforehand is refused. Without Skerry, xarray follows both.

## Cause

Any other NetCDF write reaches its draft through a descriptor. A template must lie at its own name, and Dask's workers may be on other machines, so in these two xarray is given a name.

## Fix

None. We tried giving xarray the template's descriptor, as `/proc/PID/fd/N`. That passed the first case, and some fifty tests of templates and delayed writes. It was left out, since
it is only a part of a fix: no other machine can use such a path, so it cannot serve Dask, `save_mfdataset` makes its templates in another way, and the descriptor must last as long as any copy of the delayed write.

## Cost

None.

## Tests

`tests/cluster/cases_links.py`: `netcdf_template_follows_no_link_that_arrives_after_its_check` and `netcdf_write_of_dasks_follows_no_link_that_arrives_after_its_check`,
which are expected to fail, and `netcdf_write_follows_no_link_that_arrives_after_its_check`.
