# Chunks as labels, and other people's packages

> The trial of a function, and labels that go by a function's name, have since been [removed](users-code.md).

## The problem

We dropped the chunks that xarray asked for, on the argument that nothing needs rechunking. But code
written for Dask gives chunks a meaning. `map_blocks(lambda b: b - b.mean())` took the mean of the
whole array, xrft made one segment, and `to_zarr` wrote other chunks, all silently.

## Where the labels live

- Making chunks the placement would tie every plan to a number that the user chose for Dask.
- On the driver's values they would have to pass through every rule.
- Chosen: a slot on `Array`, filled in once as each of the user's calls returns, by the function's
  name. A program in which nothing has labels tests one flag for each call. In a dry run `x + x` took
  11.7 µs without labels and 12.7 µs with them.

Labels agree with Dask's on the expressions of `tests/api/adapters/test_chunks.py`. They differ on purpose
after `pad`, `diff` and rolling windows, where Dask's become ragged and ours keep their length.

`map_blocks` pads the blocks to one shape, and is then an ordinary generalised ufunc. That needs no
new rule. Very uneven chunks are halved until the padding at most doubles them.

## Functions that are not as elementwise as they claim

xrft detrends by `apply_ufunc(scipy.signal.detrend, x, axis)`, with no core dimension, and relies on
the chunk being whole. We cut it into tiles. Always giving such functions Dask's blocks would put a
whole array that has no chunks on one worker. So the function is tried on made-up data, whole and in
halves along each dimension, and gets whole chunks only where the halves differ. This is a test and
not a proof: a function that looks elementwise on the made-up data is cut freely, as xarray's
contract allows.

## Wrappers

The first version refused a wrapper where we convert to NumPy. A test that passes one to every public
function found more than twenty that converted somewhere else. The check is now made once, as a call
begins, and is skipped if all the arguments' types are in a set of plain ones.

## Dates

Letting `datetime64` into the workers would touch buffers, compiled loops, monoids and the store. The
same check at the start of a call turns a call on dates into calls on their `int64` ticks, and any
function not on its list raises. xarray's own tests found the one silent error: it declares `int16`
for an encoding that really returns `int64`, and our cast turned NaT into 0.

## Timings

One machine shared with other work (load above 30 on 32 cores), so only large ratios mean anything.
Four workers, or four of Dask's threads; 240 x 720 x 1440 `float32`; the better of two runs.

| | Skerry | Dask |
|---|---|---|
| xarray-regrid, conservative, to 180 x 360 | 1.9 s | 140 s |
| xarray-regrid, linear | 2.1 s | 0.8 s |
| Sparse weights through `apply_ufunc` | 0.49 s | 0.16 s |
| `to_netcdf` by the workers, and through the driver | 0.64 s, 4.9 s | |

Our array was split by latitude and longitude, so each of these first moved about 700 MiB to make
maps whole, while Dask's chunks were already maps. We did not look into why Dask's first figure is so high.
