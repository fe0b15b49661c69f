# Four kinds of sound file were refused

Kind: promise. State: fixed.

Found by a model developer, who followed another's lead.

## How they showed, why, and the fixes

| What was refused | Cause | Fix |
|---|---|---|
| Writing back `_Unsigned` integers that have no fill value | xarray writes that attribute only beside a fill value, so 253 would have read back as -3 | We write it. Negative values in such a variable are now refused, as they are with a fill value |
| Shards and references behind a server that compresses all but ranges: "has changed" | A compressed answer has no size, and the size was part of every version | Versions are compared without the size if one of them has none |
| A zipped array `v` beside `v10`: "is gone" | Keys were taken by a bare prefix | The prefix ends in a slash |
| A subclass of `NetCDF4DataStore`: "has been replaced" | It could not be pickled, for the second look at its file. Other subclasses were read | It is still refused, as nothing can check it, but the error says why and what to do |

## Cost

None.

## Tests

`test_unsigned_integers_with_no_fill_value_are_written_back` in `tests/io/formats/test_meanings.py`, and those of compressing servers, zipped neighbours and pickling in `tests/io/formats/test_answers.py`.
