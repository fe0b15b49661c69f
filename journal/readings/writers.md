# A second reading of the writers

A model read the changes to NFS, copies in S3, fencing, NetCDF templates and encodings. It had written none of them, and this is not a person's review.

## What was tried

- 54 encodings, each through seven writers, beside plain xarray and 1df7273. They had packing with gaps, extremes on the limits, booleans, unsigned bytes, NaT and NetCDF 3's coercions. Each one that the check refuses is one that xarray stores wrongly.
- 19 programs with delayed NetCDF writes, through up to four engines and formats, beside 1df7273.
- xarray's suite as `make suites` runs it, and 1,263 of its tests of backends, which that leaves out. Of those, the same 96 failed as at 1df7273, most on Dask's chunks, pickling or masks. That run came before the fixes below.
- A script that ended abruptly after each of the nine steps of replacing a store in moto's S3. The store was then absent or whole, and the next write needed no help.

## What was found and fixed

**A dataset that was opened on a template read gaps after the fill, in silence.** At 1df7273 it read the values, as the template was filled in place.
**A template could no longer be shared with a delayed write of xarray's own**, which keeps it open. The advice was to close it, which the user had no handle to do.
Both have one fix. xarray opens a file by name whenever its cache has lost it, so the fill closes the cache's entries for the template. Those from before the template are spared, as they have the older file.
A `netCDF4.Dataset`, or another program, still keeps the unfilled file, as after any other rename. To refuse the fill for that would forbid looking at a template.

**Twelve tests of xarray's suite failed**, as encoded times were always `int64`. They now have the stated type wherever that is exact. This brings back the pass over times of fewer than 64 bits that 1df7273 made. It was not timed. To spare it would take another patch of xarray.

**A value that was packed or rounded onto the fill value was read back as NaN.** The usual recipe for the full range of `int16` does that to the least value, if the fill value is -32768. xarray does the same, but it is a loss, so it is refused. A value that equals the fill value before it is packed is still taken as a gap.

**A merge had dropped the revalidation before xarray opens a path**, so on NFS a file that was absent a moment ago stayed absent. The reader of sources had fixed that in d37cfa43.

## The replaced tests

Approved. The two tests of dead writers' leases are stricter, and follow the refusal's advice. The test of a request that timed out now asserts that its fault fired, but covers only deletions that are not fenced.

## Left open

`a_write_to_a_file_that_hangs_in_a_folder_that_answers_raises`. A deadline on the sync alone would pass the case, but a dead server of data also hangs the library's own writes. It would also give up sound writes on a busy disk, where a small file's sync can wait for other files' data.

Not tried: real S3, Lustre, a pause within a fenced deletion, and a Dask `Client` with the shared templates. A float that overflows a narrower float is not checked.

## Afterwards

`make nfs` passed 48 tests of 48 on the merged code. The 33 outside cases on files passed.
`test_a_template_may_write_a_coordinate_again_as_it_is` failed after the merge, since a Dask array is now read as it moves to the mesh, and so no template can overwrite its source. It now says `unchanging=True` to stay lazy, and asserts what it did.
