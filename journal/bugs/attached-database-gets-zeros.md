# An SQLite database that is only attached gets an explanation's zeros

Kind: lost. State: fixed.

Found by a tester of the fixes to looks.

## How it shows

A connection to `:memory:` has attached an old database. Under `sk.explain` with `past_reads`, the job updates a row there with a value that it has read, and the row really becomes 0.
That breaks P42. 212931b has it too.

## Cause

`look_handles.databases` and `Files.open_database` guard a connection only if its main database is an old file that it may write.

## Fix

A connection that is open already is guarded if any of its databases is an old file that it may write.

Still open: a database that the job attaches after its first made-up value, to a connection that is not guarded. SQLite opens it in C.
Forbidding attachments with `setlimit` was tried on a plain connection. It also refused one with `mode=ro`, and `VACUUM`, in jobs that are explained rightly today.
An authoriser can tell the databases apart, but [replaced the user's own](looking-writes.md).

## Cost

`query_only` holds for all of a connection's databases, [even the temporary one](read-only-uri-without-temporary-tables.md). So an explained job can no longer fill scratch tables
beside an old database that was attached for writing. Attach it with `mode=ro`.

## Tests

In `tests/tools/cases_explained_databases.py`: `a_database_that_is_only_attached_gets_no_zeros_from_an_explanation`.
Expected to fail: `a_database_that_the_job_attaches_gets_no_zeros_from_an_explanation`.

## How it was closed

[The kernel's sandbox](../sandbox.md) protects the file however SQLite opens it. The guards on connections have gone, and so has their cost.
