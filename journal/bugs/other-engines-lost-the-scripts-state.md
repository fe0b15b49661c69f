# Other engines ran on the workers without the script's state

Kind: wrong. State: fixed.

Found by model testers who wrote none of the library.

## How it showed, and why

A GRIB file gave 6.85 for 280 K, as the workers lacked the script's `rasterio.Env`. A lab's engine lost a constant that the script had set, a relative path led to another run's raster,
and the tiles of a mosaic of mosaics changed unseen. Another engine's lazy array went to the workers as a bare pickle, and we watched the files that we could learn of.

## The fix

Such an array has no version, as at 12385896, so it is read on its own line, and refused if it is too large for that. The same now holds for a decoder of another package's over one of xarray's own arrays.
With `unchanging=True` it is read lazily, and is sent as a user's function is, with the script's modules and GDAL's settings. An installed engine is imported afresh, and needs no `imports=`.
A relative path is followed from the folder of its opening. The watching of engines' reads is deleted.

A lazy path for plain GeoTIFF files was weighed and not built. GDAL's settings, side files and overviews all bear on its values, so we could not list its state and files.

## Its cost

The script reads every variable of the file, even to draw one map. These are seconds to open a file, take the mean of a corner, and take that of the whole. There were two workers on a shared machine, and one run of each.

| File | Before | After | After, with `unchanging=True` |
|---|---|---|---|
| GeoTIFF of 1 MB | 0.02, 0.02, 0.02 | 0.02, 0.01, 0.01 | 0.12, 0.02, 0.03 |
| GeoTIFF of 256 MB | 0.02, 0.01, 0.82 | 1.07, 0.01, 0.04 | 0.08, 0.03, 1.23 |
| 60 maps of GRIB, through cfgrib | 0.02, 0.02, 0.13 | 0.22, 0.01, 0.01 | 0.08, 0.14, 0.11 |

## Tests

`tests/io/formats/cases_other_engines.py` and `tests/io/formats/test_other_engines.py`.
