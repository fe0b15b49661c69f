# The newest fsspec waited four times for a silent server

Kind: hang. State: fixed.

Found by running the tests [with no pins](../with-no-pins.md).

## How it showed

Opening a NetCDF file on a silent web server was still waiting after 60 s, where P75 says 22.

## Cause

fsspec now tries a request again three times, also after the time limit that we give it.

## Fix

Our requests are tried again only after a broken connection or a server's error, unless the script has chosen a limit or the errors itself.

## Tests

`silent_server_of_a_netcdf_file_is_not_given_up`, with no pins.
