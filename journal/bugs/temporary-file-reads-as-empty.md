# A temporary file that was still open read as empty after `to_netcdf`

Kind: lost. State: fixed.

Found by the reader who wrote [this review](../readings/writers-again.md).

## How it showed

`with NamedTemporaryFile() as file: ds.to_netcdf(file.name); upload(file)` sent an empty file. An append to such a file, which had worked at 212931b, was refused as open for writing.

## Cause

The write renames a new file over the name, and the script's descriptor stayed on the old one. The kernel's lease counts that descriptor as a writer.

## Fix

`tempfile` opens its files for their owner alone and with `O_NOFOLLOW`, which no library of NetCDF does. Such a descriptor of the script's is not taken for a writer, and is pointed at the new file.
It must still be on the old one at that moment. A write that had been left behind could otherwise take the number from another file, whose writes then went into the new one.

## Cost

A search of the script's descriptors when the old file has mode 0600. Other open descriptors still show the old file, as after any rename.

## Tests

`tests/io/formats/test_leftovers.py`: `test_a_temporary_file_that_is_still_open_shows_what_was_written`, `test_an_append_takes_no_temporary_file_from_its_writer`,
`test_a_temporary_file_that_has_been_closed_leaves_its_number_alone`.
