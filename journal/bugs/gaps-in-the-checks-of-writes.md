# Filters, signs, bounds and saves that the checks of writes missed

Kind: lost. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed, and the fixes

| What happened | Fix |
|---|---|
| `mode="w"` deleted saves, if an array's metadata lay in their folder too | A store's own folders are looked into in any case |
| A second narrowing filter was checked against the unfiltered values | Each is given what the one before gives |
| Integers wrapped as a filter scaled them, and so did the check | It is done in long doubles, and compared with the filter's own arithmetic |
| Under `Delta`, a fill value of 1e20 swamped what followed, and -9999 came back as no gap | Beside gaps, those must be exact, and the rest within a thousandth of the largest value |
| A region turned the unwritten NaN of its packed chunk into the offset | If the fill value cannot be stored, the rest of each chunk is checked too |
| A slow `mode="a"` put back a coordinate's old bounds | They are watched as coordinates are |
| `_Unsigned` integers changed width, in NetCDF 3 or over an old variable | Refused, if any has its highest bit |
| Dask's dates were cast to `int32` before they were checked | They are encoded in 64 bits, and narrowed after the check |
| Huge deflated chunks passed `memory_limit` | The inflater's own buffer is counted |

## Tests

`tests/io/formats/cases_filters_and_bounds.py`.
