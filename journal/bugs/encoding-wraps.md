# Values wrapped as they were stored in a narrow integer type

Kind: lost. State: fixed.

Found by a tester, who [appended durations](../testers.md) over a variable of `int32`.

## How it showed

The write returned, and other values were read back. So it was for any encoding with an integer `dtype`: integers, packed values, dates and durations beyond its range, and NaN with no `_FillValue`.

## Cause

xarray casts with `astype`, and the libraries of NetCDF cast to the type of a variable that is already there. Dask's arrays fare the same.

## Fix

`io/formats/narrowing.py` is an elementwise step that raises. `api/adapters/xarray_encoding.py` puts it before both casts, and only where the cast could lose a value.
It wraps `CFMaskCoder.encode`. We first chose `NonStringCoder.encode`, which makes the usual cast, but the masking coder has by then cast variables that are `_Unsigned`.

To take the least and greatest value beforehand was rejected: it would pass over the data twice, and compute a template's values.

A float that is stored in a narrower float is rounded, as its user has asked. A NumPy or Dask variable is encoded by xarray alone.

## Cost

To pack 80 MB into `int16` in NetCDF took 0.15 s against 0.11, as the best of three on a busy machine. Times that are stored in fewer than 64 bits no longer need a pass to look for NaT. [A second reading](../readings/writers.md) brought that pass back, and also refused a value that becomes the fill value.

## Tests

`tests/io/formats/test_encodings.py`.
