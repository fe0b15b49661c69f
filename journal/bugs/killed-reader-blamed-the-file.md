# A NetCDF reader that was killed had a sound file called damaged

Kind: promise. State: fixed.

Found by a tester of files and connectors.

## How it showed

SIGKILL hit the process through which a worker reads chunked NetCDF. The read raised `DamagedFileError`, even with `on_failure="recover"`. In 212931b the worker read the file itself, and the job recovered.

## Cause

Every end of [that process](netcdf-index-crash.md) was taken for a crash by the file.

## Fix

After SIGKILL or SIGTERM from outside, the call is made once more in a new process. If that is killed too, the error says so.

## Cost

A reader that answers nonsense and stays alive is given 2 s before it is ended.

## Tests

`tests/io/formats/test_killed_reader.py`. The tester's script now gives the right sum.
