# A second reading of file versions

A model that wrote none of [the design](../file-versions.md) made this reading. It is not a person's review, and nobody has yet read the fixes below.

## Found and fixed

- [Sources that were opened before any mesh](../bugs/opened-before-any-mesh.md) now need a proof. That also covers a remote NetCDF file, another engine's file, and the packing beneath a formula of Dask's, which had no check.
  A closed NetCDF file that is newer than the process is compared, and no longer always refused.
- The opening that starts the mesh missed new attributes. It now uses the same proof.
- A moved Dask array was unchecked if its Zarr array was inlined, was behind a stale cache, or was rewritten during the move.
  So it was if its graph held a `Client`'s futures, or another engine's array. The graph now always runs in the script's threads.
- A merge had lost NFS's revalidation of HDF5's other sources, and of a Zarr folder that xarray opens. The 29 tests of readers pass on Linux's client. I did not run them there without the fix.
- There were two cycles of imports, and four tests in `test_neighbours.py` still expected xarray to be wrapped later.

With the source of bbb77f7a, 81 cases of `test_unrecorded.py` and `test_dask_sources.py` fail. Some of those fail on a needless refusal, and not on a wrong answer.

## My own mistakes

- I first kept no record of a first opening's NetCDF file, so an append on the way from a Dask worker was refused. An existing case found it.
- I put off the first call's check until its dataset was complete, and a bare `Variable` has none. Its decoding is now checked at once.

## Costs

These are single runs on a loaded machine. Moving 200 new NetCDF files from Dask takes 6.0 s if they were opened before the mesh, and 1.0 s if after. Old local files need no comparison.
`Dataset._replace` takes 3.8 microseconds once it is wrapped, against 1.7. A moved Zarr array is listed twice, which I did not time.

## The replaced tests

I approve them. Each that expected an error now demands one whole version, which is as strict. The append that has only written its attributes had lost its consolidated store, which I restored.
My own changes: a closed file in `test_versions.py` must now be right, where it was refused. `MOST_PATCHES` went from 60 to 65, which is looser, for the five patches that record openings.

## Tried

I opened new files in 38 ordinary ways, before a mesh and after: many files, trees, references, Icechunk, ZIP, file objects and undecoded data. All were right after the mesh.
Before it, 34 were right and four were refused, as they had dropped a coordinate or cut one of Dask's chunks. Sixteen of the outside cases, chosen for this subject, pass.
NetCDF's library crashed on a file with a coordinate of strings that was opened many times at once. It does that without Skerry too.

Not tried: s3fs, OPeNDAP, GRIB, a killed worker during an opening, and xarray's own suite.
