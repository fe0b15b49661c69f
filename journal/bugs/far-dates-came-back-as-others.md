# Dates far from 1970 came back as other dates

Kind: wrong. State: fixed.

Found by a model tester.

## How it showed

Of two dates 450,000 years apart, the year 200,000 was loaded as the year -384,943. And hourly dates of a model's year 1000 were a few microseconds out in `xarray.open_zarr`, so arithmetic with the original dropped them.

## Cause

Dates were always counted in microseconds from 1970. cftime takes the differences of such counts in `int64`, and xarray decodes them as doubles, which are exact for 285 years.

## Fix

Counts before and after their epoch are decoded apart, which also mends saves that were made earlier. Dates that doubles would not hold are counted from the middle of their own years. A save now decodes all the strings and dates that it has encoded, and is refused if any differs.

Dates that need every microsecond over more than 570 years have no form that xarray decodes exactly. `sk.load` gives them exactly.

## Cost

Preparing 365 of cftime's dates for a save took 3.6 ms, against 2.9 ms before, and 100,000 took 1.0 s against 0.56 s. For 100,000 strings it was 62 ms against 42 ms. These are processor times on a shared machine. Earlier releases raise when they load dates that are counted from another year than 1970.

## Tests

`tests/io/store/test_dataset_round_trips.py`: `test_dates_that_lie_far_apart_come_back`, `test_xarray_opens_a_models_dates_to_the_microsecond` and `test_elements_that_would_not_decode_alike_are_refused`.
