# A file's version came from the listing that FTP's client had kept

Kind: wrong. State: partly fixed.

Found by a model tester who wrote none of the library.

## How it showed, and why

A Dask array over a replaced file was moved to the mesh, and had new bytes decoded by the old scale. The client describes a file from its folder's listing, and we made it forget only the file. On a stand-in, second reads of our own NetCDF and Zarr arrays missed a change too.

## Fix

`_forget_folder_of` in `io/formats/zarr/stores.py` drops that listing before each version is asked for.

## Cost

Over FTP, each check lists the folder.

## Tests

`test_a_version_does_not_come_from_a_cached_listing`, in `tests/io/formats/test_versions.py`. The tester's script passes on a real server.

## Still failing

`references_may_lead_to_several_files_on_an_ftp_server`, in `tests/io/formats/cases_ftp_references.py`, which is skipped without pyftpdlib. A model tester found it.
References' files are asked about on many threads, and each now lists the folder over the client's one connection. The fix stays, as the wrong answer was worse.
