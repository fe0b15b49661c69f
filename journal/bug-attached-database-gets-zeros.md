# An SQLite database that is only attached gets an explanation's zeros

Kind: lost. State: open.

Found by a tester of the fixes to looks.

## How it shows

A connection to `:memory:` has attached an old database. Under `sk.explain` with `past_reads`, the job updates a row there with a value that it has read, and the row really becomes 0.
That breaks P42. 212931b has it too.

## Cause

`look_handles.databases` and `Files.open_database` guard a connection only if its main database is an old file that it may write.

## What a fix needs

None has been tried. *A fix is left to try:* guard a connection if any of its databases is old. But `query_only` holds for all of them at once,
[even the temporary one](bug-read-only-uri-without-temporary-tables.md). So that would stop each job that attaches its input and fills scratch tables, which is explained rightly today.
An authoriser can tell the databases apart, but [replaced the user's own](bug-looking-writes.md).

## Tests

`a_database_that_is_only_attached_gets_no_zeros_from_an_explanation` in `tests/tools/cases_crossings.py`.
