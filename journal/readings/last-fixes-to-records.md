# Reading the last fixes to damaged records, the salvage and pandas's `replace`

These are 0339b75a, 1d6ca1f3 and df20b692.

## What broke

- New, and mended: beside a mesh, [`replace`](../bugs/pandas-does-not-replace-a-time.md) raised for a quantity of Pint's.
- New, and reworded: [the salvage's refusal](../bugs/salvage-trusts-too-few-records.md) advised restoring a record from any backup. With an old one, the repair deleted the latest save.
- Still open: [that salvage trusts former voters](../bugs/salvage-trusts-too-few-records.md) if every roster is lost and the voters have only their chunks left.

## What held

- A save over one damaged record succeeded, as at e7555b1: for a guest, for a name that had been removed, and where that disk could not write.
- The scripts that first showed the old save coming back after a salvage or a refill are now refused. Those for the salvage found no chunk deleted.
- 675 calls of `replace` gave the same with and without a mesh, once that was mended. 481 of pandas's own tests of it and of `isin` pass beside one.
- A waiting save now mends a damaged record, and the name loads with the other server stopped.

Buckets and read-only mounts were not tried.

## The changed tests

The test that names pandas's wrapped functions still compares the whole list, which has one more. Its name now says nine.

`salvage_keeps_a_save_whose_records_are_damaged` keeps its first assertion, and adds the refusal and the way out, so it is stricter. It now also checks the advice, and that the name is still listed.
