# With half a shard, the main job spilled its input and computed its forecast five times

Kind: speed. State: fixed.

Found by timing the job beside 1df7273; see [spill](../spill.md#is-that-a-regression).

## How it showed

Three cycles spilled five ensembles where 1df7273 spilled three, and the warning first named `sk.load`.

## Cause

A value that is too large for memory is computed by each of its readers, unless that takes over 64 steps. The load and the first forecast now came to exactly 64. So each of
four passes computed the forecast, and as they go in different orders, the load was spilled. The second cycle then computed it again, and spilled three times.

1df7273 had been lucky. A cut inside a stencil stores nothing, since the stage takes it in, but it restarts the count. And a cut at a short formula stored nothing either,
since `roots` took that formula's operands to be stored.

## Fix

Stencils of over 16 steps are cut at the next value that is read on both sides of a collective, wherever the count stands. A formula of an array that is not stored does not count as short.

Six cycles at 32x8x724x722 on 2 by 2 workers, in dry runs. Each cell has the ensembles spilled, and then the steps computed, in ensembles:

| Forecast steps in a cycle | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| 1df7273 | 6.0, 877 | 6.0, 1,913 | 6.0, 660 | 6.0, 2,958 | 6.0, 3,655 |
| 811812b9 | 7.0, 717 | 8.0, 1,550 | 8.1, 935 | 6.0, 1,923 | 8.1, 2,222 |
| Only the rule for short formulas | 7.0, 717 | 8.0, 1,550 | 6.2, 661 | 6.0, 1,923 | 8.1, 2,222 |
| Only a cut at such a value, if its own count is over 32 | 9.1, 398 | 6.2, 427 | 6.2, 574 | 6.1, 1,319 | 8.0, 1,233 |
| Now | 6.2, 276 | 6.2, 427 | 6.2, 574 | 6.0, 722 | 6.0, 871 |

We first told the passes apart by their collectives alone. That cut at the anomalies, after the mean had taken a pass of its own, and spilled 13.

## Cost

A long stencil of a file that two passes read may be spilled, where the file was read twice. A short batch that has not been seen is still planned both ways.

## Tests

`tests/driver/passes/test_rematerialisation.py`: `test_a_turn_of_stencils_is_computed_once_and_written_in_place`. The analysis has since been
[spilled too](../spill-through-buffers.md), so a cycle writes two ensembles.
