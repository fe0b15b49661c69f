# A package's cache is sent without the deque that lists its entries

Kind: promise. State: open.

Found by a developer who ran functions of 31 kinds, from real packages, on workers.

## How it showed

A function that makes a `jinja2.Template`, and that the script had called once, raised `IndexError: deque index out of range` on a worker. It ran at 212931b.

## Cause

[State is carried](state-not-lines.md), and so a dict's entries are sent. A private `deque` is not. A cache that keeps its keys in both then has an entry that its deque lacks.

## Fix

None has been tried. Keeping back a dict that has a deque beside it could lose a setting in silence. Sending the deque means merging it with the worker's own in the same way as the dict.

## Tests

Expected to fail, in `tests/api/cases_shipping.py`: `packages_cache_that_keeps_its_order_in_a_deque_works_on_a_worker`.
