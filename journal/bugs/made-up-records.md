# One person's strange record broke everybody's listing and repair

Kind: security. State: fixed.

Found by the outside check of 212931b.

## How it showed

A record with the dtype `V200000000` grew the repairing server to 1.3 GB and held up repair. One whose shape
was 2**62 twenty times ended `store ls` with `OverflowError`.

## Cause

`Record` took any text as a dtype, and bounded each side but not their product.

## Fix

`Record` accepts only the dtypes that a save writes, with their own item sizes, and only sizes that NumPy
allows.

## Cost

None.

## Tests

`tests/cluster/cases_security.py`: `made_up_dtype_neither_fills_a_server_nor_stops_repair`,
`one_persons_record_does_not_end_everybodys_listing`.
