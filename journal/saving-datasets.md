# Saving datasets, and pickling opened ones

## The problem

`sk.save` refused anything with labels, so the store's promise did not cover what analysts hold. Their way out, `to_zarr`, makes one copy.
An opened archive could not be pickled either, so each new kernel opened its thousands of files again.

## Where the labels go

These options were weighed by reading. Only the last was built, so there are no figures for the others.

| Option | Why not |
|---|---|
| One more array of bytes in a saved dict | An earlier release would load it as a dict of bare arrays, with strings as numbers, and say nothing. Repair could not write Zarr's metadata again without reading chunks |
| Only in `zarr.json` | Those files have no checksum and no vote, and each disk has only some of them |
| In the record | Every listing reads every record, and a record's size does not depend on what was saved |
| **In the manifest** | It is already under the record's digest, and on every voter before the commit. So the protocol is unchanged, and a new feature's name makes earlier releases refuse the version |

Coordinates are ordinary saved arrays, so they have copies, checksums and repair. The driver reads them straight from the disks, since a dry run has no workers and cannot plan a `groupby` without true dates.

Workers hold only numbers. Zarr's string types have another shape or another codec than any array that they can write, so strings are stored as the CF conventions store them in NetCDF 3: as characters along one more dimension.
Only the data type in `zarr.json` then differs from that of `uint8`. cftime's dates are whole microseconds in `int64`.

xarray's own encoder was not used. It applies `scale_factor`, which would break the promise of the same bits.

A `MultiIndex` is refused. Making one again from its values sorts its levels, so `unstack` could give another order than before the save.

## Pickling

An array that is a window of a file is pickled as the file's description, which workers are sent anyway, with the versions that it had.

The first guess was that this covers `open_mfdataset`. It does not: with xarray's defaults, a coordinate that all the files share is merged by `fillna`, and so is a formula, which is forgotten after 32 steps.
So an array that xarray computed from files is pickled by value, up to the limit on implicit conversion. A variable without time, which xarray repeats along time, is usually too large for that, and the error gives the options that avoid it.

A user's function that held one of our arrays used to be refused only because no array could be pickled. It is still refused, by the rule that nothing is pickled during an operation.
