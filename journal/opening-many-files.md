# xarray opens one file of each kind

**The problem.** `open_mfdataset` of 1,000 daily NetCDF files ran on the driver, file after file, with our checks added to each. To open and reduce them took 19.1 s, against
Dask's 14.0.

**The options.**

1. Have each worker run xarray's opener, as Dask's `parallel=True` does. The driver would have to unpickle what workers send, which it never does. It was not built. On 4 cores
   it gains Dask nothing: 8.4 and 10.0 s, against 8.2 and 8.6 without.
2. Have workers read only headers, as plain data. xarray opens the first file of each kind, and the others are copies of that model with their own labels and attributes. A file
   that is unusual in any way is opened as it would be alone. This was built, in `integrations/xarray/alike.py` and `io/formats/netcdf/headers.py`.

**What it gains.** On 4 cores of a busy machine, three openings in a row took 4.5, 3.3 and 2.8 s. That is a third to a half of Dask's time, and the aim was a quarter.

**What is left.** Half of the time is the wait for the workers, at 4 ms a file, since both h5py and the netCDF library open each. That part shrinks with more cores.
The driver's half does not: xarray's `concat` is 14% of the whole, decoding each file's dates 9%, and making its array 12%. At first the two halves did not overlap.

**Overlapping them.** Workers now read 16 headers each at a time, and go on to the next lot while the driver uses the last. On 8 cores of a quiet machine, in three turns each,
an opening went from 2.6 to 2.9 s down to 2.1 to 2.2. On 4 busy cores it took 3.0, 2.7 and 2.3 s, in turn with Dask's 8.0, 8.6 and 8.2. That is 0.28 to 0.37, so the aim is still missed.

The driver is now the limit, at 2 ms a file. A sixth of that is Python's collector of garbage. Of the rest, xarray's decoding of dates is 36%, making the array 28%, and `concat` 15%.
To decode a lot's dates at once was not built: xarray chooses the resolution of dates that are stored as floats from all the values that it is given.
