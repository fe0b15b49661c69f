# An HDF5 virtual dataset whose source had gone read as the fill value

Kind: wrong. State: fixed.

Found by a tester of the connectors.

## Cause

A file's version covered only that file. HDF5 fills in for an absent source in silence, and reads a replaced one without noticing.

## Fix

The reader process lists a file's virtual sources, external links and external storage, and theirs in turn (`io/formats/hdf5_sources.py`).
The version covers each, with every path at which HDF5 would seek it first. A file with an absent source is refused whole, since its coordinates may be what is missing.
A source that is named by a pattern (`%b`) counts as absent. `unchanging=True` reads whatever HDF5 gives.

## Cost

One call to the reader process for each version of an HDF5 file. Each read checks every source of the file, and not only those that it used.

## Tests

`test_an_hdf5_files_version_covers_those_that_it_takes_values_from` in `tests/io/formats/test_versions.py`.
