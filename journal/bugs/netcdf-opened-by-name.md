# A colleague who is quick can still lead two kinds of NetCDF write to another of my files

Kind: security. State: fixed.

Found by the reader who wrote [this review](../readings/store-again.md).

## How it showed

In a folder where Bob can write, Ann called `to_netcdf(compute=False)`, and then wrote a dataset that had one of Dask's variables beside ours. Each time Bob put a link
to her `.profile` at the name that xarray was about to open, and the write replaced that file. A link that is there beforehand is refused. Without Skerry, xarray follows both.

## Cause

Any other NetCDF write reaches its draft through a descriptor. A template must lie at its own name, and Dask's workers may be on other machines, so in these two xarray is given a name.

## Fix

`io/formats/openers.py`. xarray still has the name, but its manager of the file is given another function to open it with. That opens the name without following a link,
checks that it is the file which it first opened, and gives the library the descriptor's path. It travels with the manager, so it also guards each later opening, in the script or in Dask's workers.
Folders that a group may write in work as before.

On another mount, a file system may give the same file another number. There it is enough that the name is no link, and that the file is not another person's. That was not run on two machines.

An earlier trial gave xarray the descriptor's path itself, which no other machine can use.

## Cost

One more patch to xarray, of `CachingFileManager.__init__`. Dask's workers must be able to import Skerry to write their variables beside ours, as they already had to for a delayed write.
A second group's delayed write raises if the file has been replaced since it joined, as the first group's always did.

## Tests

`tests/cluster/cases_links.py`: `netcdf_template_follows_no_link_that_arrives_after_its_check`, `one_of_many_netcdf_templates_follows_no_link_that_arrives_after_its_check`,
`netcdf_write_of_dasks_follows_no_link_that_arrives_after_its_check` and `netcdf_write_follows_no_link_that_arrives_after_its_check`.
`tests/io/formats/cases_writes.py`: `dasks_workers_fill_their_own_netcdf_file_and_none_that_has_taken_its_name`.
