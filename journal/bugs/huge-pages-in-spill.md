# A time series of spilled maps passed the limit by hundreds of MiB

Kind: promise. State: fixed.

Found by the outside check of 212931b.

## How it showed

A worker grew by 130 to 460 MiB under a limit of 8, once the spill had left the cache. It also made `test_time_series_from_spilled_maps_keep_to_the_limit` fail now and then.

## Cause

Reading ahead cached the file in folios of 2 MiB, and one fault mapped a whole folio.

## Fix

Spill is mapped with `MADV_NOHUGEPAGE`.

## Cost

A cold spill is read with more faults. Not timed.

## Tests

`tests/plan/cases_bounds.py`: `a_time_series_of_a_cold_spill_maps_all_of_it`.
