# Another member of a Ray cluster could run code in my own account

Kind: security. State: fixed.

Found by the outside check of 212931b.

## How it showed

A pilot's answer, or its error, was unpickled beside the driver. So was a function for credentials in an
Icechunk session that a worker sent back.

## Cause

`ray.get` unpickles results and errors alike. The driver checked a worker's writes by reading through that
worker's session.

## Fix

A pilot answers with a frame of `wire`. The holder beside the driver also has an audit hook that refuses every
pickle which looks up a class or a function, so no other call of Ray's can run one. The workers' Icechunk
changes are merged into a copy of the driver's own session, and checked there.

## Cost

The pilot's answer has changed its form, so Ray's machines need this release. Icechunk changes are merged
twice.

## Tests

`tests/cluster/cases_security.py`: `rays_account_cannot_run_code_as_the_analyst`,
`rays_errors_are_not_unpickled_and_its_actors_ignore_the_current_folder`,
`workers_icechunk_receipt_is_not_unpickled`.
