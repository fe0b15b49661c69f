# How xarray is plugged in

## Chunks

We first reported one chunk for each dimension. That gave wrong answers, and [chunks are now
labels](chunks-as-labels.md).

## flox

With flox installed, xarray hands it any chunked array, and flox takes ours for NumPy's.

- `use_flox=False` for everyone would slow the same program's Dask and NumPy data.
- Meeting flox's NumPy path through our protocols would flatten, mask and sort the whole array.
- At first we told xarray that our objects do not suit flox. It then takes each group by an integer
  index and reduces it, as it still does without flox.
- Now flox's `groupby_reduce` leads to our group-by rule. For a mean of 3650 x 180 x 360 `float32` on
  four workers of a busy machine, best of three, in seconds:

| By | In memory: each group | rule | From Zarr: each group | rule |
|---|---|---|---|---|
| Month of the year | 0.35 | 0.30 | 1.12 | 0.97 |
| Day of the year | 1.35 | 1.21 | 2.86 | 1.35 |
| Each of 120 months | 1.46 | 0.27 | 2.00 | 0.78 |
| 22 regions of the map | 0.35 | 0.98 | 0.87 | 1.54 |

The rule loses on regions, whose rows are single elements. We took it for resampling, and because
only it can group by labels that are on the mesh.

All this means wrapping a few of xarray's private functions. Each wrapper acts only on our arrays, and
each has a test. We first installed them when `.chunks` was first read, on the guess that xarray
reads it before anything else. It does not: a program's first `groupby` still went to flox, and its
first pointwise selection raised. We then installed them as soon as both libraries were imported,
which [was a mistake too](patches-on-request.md).

## Workers do not import xarray

The adapter that `from_array` receives can be pickled, and would decode for us. But it hides which
file it reads, so a change could not be noticed, and xarray takes a third of a second and 54 MiB to
import in each worker. The usual stack of layers is translated into our own file and decoders. Any
other is sent as it is.
