# `save_mfdataset` of very many files runs out of descriptors

Kind: promise. State: open.

Found by a model tester who wrote none of the library.

## How it showed, and why

730 files under `ulimit -n 1024` raise "Too many open files", and nothing is written. Dask writes them.
No file is replaced until all are whole, and each draft holds its folder and the one above open until then, so that nobody can put a link in their place.

No fix has been tried. To share the folder above would only double the number, and to close them would give up that guard.

## Still failing

`more_files_are_saved_at_once_than_there_are_descriptors_for`, in `tests/io/formats/cases_additions.py`.
