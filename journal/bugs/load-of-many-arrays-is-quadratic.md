# A load of many arrays is quadratic, and hides a dead worker

Kind: hang. State: open.

Found by a model tester who wrote none of the library, at bb67c6d8. No fix has been tried yet.

## `a_dead_worker_is_reported_late_while_many_arrays_are_loaded`

At the limits: a dict of 14,000 small arrays is saved, and a worker is killed 3 s after `sk.load` of it has begun. The control saves 500.

Expected `MeshError` within 30 s. Got none in that time, in 3 runs of 3. With 10,000 arrays the load itself returned after 49 s, and only the next line raised. The time of a load grows with the square of the number of arrays, and it never looks at the mesh meanwhile.

Cause, by a profile: `Store.source` in io/store/locations.py adds up the sizes of all the version's arrays, and `load` in driver/data/saving.py calls it once for each. By reading, a recovery's `renew_loads` does so again.

The case is in `tests/io/store/cases_many_savers.py`.
