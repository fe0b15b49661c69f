# A cut shorter than `--patience` lost the machine after it had healed

Kind: promise. State: fixed.

Found by the outside check of 212931b.

## How it showed

Some seconds after a cut of 17 s had healed, Ray ended on that machine, and the mesh failed.

## Cause

Ray's health checks had just `--patience` in all. Its links seem to stay silent for a while after a
cut, as TCP has backed off.

## Fix

Ray gets twice as long. Our own watchdogs notice a lost machine as soon as before.

## Cost

Ray counts a machine that has lost power for about 40 s in place of 20. No error waits for that. On three
machines in network namespaces, with one cut off for good, measured once on each side of the change:

| Seconds from the cut until | Before | After |
|---|---|---|
| The script has its `MeshError` | 16.9 | 17.0 |
| `mesh.recover()` and a sum have returned | 24.4 | 24.3 |
| A new mesh, asked for at once, is open on the other two (twice) | 6.7, 6.3 | 7.3, 6.8 |

## Tests

`tests/cluster/cases_heads.py`: `machine_that_is_silent_for_less_than_its_patience_stays`.
