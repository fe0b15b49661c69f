# `save_mfdataset(compute=False)` lost old files when a later template could not be flushed

Kind: lost. State: fixed.

Found by the reader who wrote [this review](../readings/moved-graphs-and-pandas.md).

## How it showed

The second of two templates passed a limit on the size of files, as it might fill a disk. The call raised, and the first file was left a blank template, with its old version deleted. That breaks P54.
With `mode="a"` and one NetCDF 4 file named twice, netCDF4 itself can fail in the same place, and the file no longer opened. 212931b loses the files too.

## Cause

[The templates of a call that raises are taken back](netcdf-template-outlives-its-failure.md), but they were found by weak references. Once xarray has asked for a file's delayed write, only that holds its template.
The error dropped those writes, and a template that is dropped deletes its old file.

## Fix

`file_drafts.templates_at` holds every template that is made in its block, until that has ended.

A second reader tried bad encodings with three engines and both modes, a failing thread beside two sound ones, and 120 Ctrl-Cs at random moments. Nothing was lost, where e7555b1 left old files changed in 11 of 64 interrupted calls.
But a Ctrl-C that came while the old files were being put back still deleted the rest. They now stay beside their templates, and the error says where.

## Cost

None.

## Tests

`tests/io/formats/cases_writes.py`: `every_old_file_comes_back_if_a_later_template_cannot_be_flushed` and `old_files_are_kept_if_putting_them_back_is_interrupted`.
