# A file on an FTP server that was rewritten within a second kept its version

Kind: wrong. State: fixed.

Found by a model, as it followed up a lead.

## How it showed, and why

On a real FTP server, a file was written, opened and written again at the same size, in one second. The array had the later values. Only HTTP's dates and local ones were known to count whole seconds.

## Fix

`versions.of_entry` lets that second pass for FTP's and SFTP's dates too. If a server counts only minutes, a file that is dated within a day of today has no version, and is read at once.
Minutes and SFTP's dates were tried only on a stand-in. On a real SFTP server, NetCDF already gave the right values, and zarr itself could not open the URL.

## Cost

Up to a second, to open a file that has just been written. A new one that is too large for the script needs `unchanging=True`, if its server counts minutes.

## Tests

`file_whose_server_counts_whole_seconds_is_not_read_in_two_versions`, in `tests/io/formats/cases_hdf5_and_servers.py`.
