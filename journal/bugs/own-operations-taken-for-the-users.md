# Skerry's own operations were taken for the user's functions

Kind: promise. State: fixed.

Found by a model tester who wrote none of the library.

## How it shows, and why

P222. A regression. `resume=` did again all that followed `sk.scipy`, gsw, `scipy.special`, `polyfit` or `interpolate_na`. And `persist()` copied such a
result to the driver's disk, or refused it. The fixes that stopped trusting users' functions went by `Step.foreign`, which these steps have too.

## Fix

A captured function knows whether it is *closed*: none of the user's code is in its snapshot, and it is our own, or a tested package's ufunc, or made only of data and
the modules listed in `shipping/closed.py`. Keys and `persist()` both ask `lineage.may_read_anything`. Whatever is unknown counts as the user's. Audits and checksums are unchanged.

It costs one more walk over a function that has no code of the user's. That has not been timed.

## Tests

`tests/driver/recovery/cases_own_operations_and_stops.py`: `rerun_skips_the_work_after_skerrys_own_filter`, `persist_of_skerrys_own_filter_needs_no_room_on_the_driver`,
`own_operations_are_reused_unless_changed_or_given_the_users_code`.
