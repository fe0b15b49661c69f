# A write to Icechunk 2 at a relative path failed after a change of folder

Kind: promise. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed, and why

`to_icechunk` raised "object not found". Workers sought the repository in their own folder, and only the driver had tried to open it.

## Fix

Each worker tries before anything is written. If one cannot, the data goes through the driver, which is slower. An absolute path avoids that.

## Tests

`icechunk_at_a_relative_path_is_written_after_a_change_of_folder`, in `tests/io/formats/cases_virtual_stores.py`. Without the fix it fails only with Icechunk 2, and was run with 2.6.1.
