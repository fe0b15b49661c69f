# An explained job could make no temporary table beside a database that it only read

Kind: promise. State: fixed.

Found by a tester of the fixes to looks.

## How it showed

A job connected to `file:runs.db?mode=ro`, and made a temporary table. Under `sk.explain` that raised `OperationalError`. It ran at e7555b1 and at 212931b.

## Cause

[Connections by a URI](looking-writes.md) had been given `query_only`, as others have. That forbids changes to every database of a connection, even its temporary one.

## Fix

A connection with `mode=ro` is left as it is, since SQLite itself will not change its file.

## Cost

As at e7555b1, [a database that is attached to it](attached-database-gets-zeros.md) is not guarded.

## Tests

`test_one_that_it_opens_only_to_read_may_have_temporary_tables` in `tests/tools/test_look_handles.py`.
