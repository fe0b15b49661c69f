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
The driver's half does not: xarray's `concat` is 14% of the whole, decoding each file's dates 9%, and making its array 12%. The two halves do not overlap. To overlap them, and to
decode all the dates at once, are the next things to try.
