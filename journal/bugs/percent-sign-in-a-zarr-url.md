# A percent sign in a Zarr URL led to another store

Kind: promise. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed, and why

`sk.open_zarr` and `sk.to_zarr` took `s3://b/run%3A00` for `run:00`, where xarray takes it as it is. obstore decodes its URL.

## Fix

The sign is escaped, as `#` and `?` were. The changelog says where earlier writes went.

## Tests

`tests/io/formats/cases_additions.py`: `a_percent_sign_in_an_object_stores_path_is_part_of_the_name`.
