# A save noticed no dead worker while DNS was silent

Kind: hang. State: fixed.

Found by a tester of the operator's tools.

## How it showed

With six hosts in a `disks://` URL, the error came after 58 s. 212931b did not have it: it came with counting copies by machine.

## Cause

Each host was looked up in turn on the caller's thread, with nothing watching the mesh.

## Fix

They are looked up together on other threads, while the caller watches.

## Cost

None. A save still needs DNS to reach a disk that is listed by name.

## Tests

`dead_worker_is_reported_while_dns_is_silent` in `tests/io/store/cases_outages.py`.
