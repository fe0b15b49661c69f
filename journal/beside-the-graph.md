# What still stands beside the graph

We meant to remove six mechanisms once there was [one map](indexing-map.md). None of them went altogether. This says what
each now does that the graph cannot.

| Mechanism | Why it stays |
|---|---|
| `Deferred` | Placement is decided at the call, and a pass may not change it. One day of a file must be spread over the mesh, not left on the worker that would have held it. That is a choice of placement. Narrowing what is *read* is now the work of `selections` |
| `Repeated` | It is a `Deferred`: a climatology for every day takes the layout of whatever it meets, so that only the table moves |
| The cache of whole files | A notebook reads one file in many batches, and a pass sees only one. The cache decides what is worth keeping between them |
| `Handle._slide` | A reduction of windows is another operation than a reduction of their view, with other placements and less to move. The choice is made at the call |
| Panels | A step with no map along a dimension, such as a sort or a quantile, needs an exchange first. Panels bound that by a fixed schedule of collectives, which a stage may not contain |
| The rules for chunk labels | Labels must be known at the call, and be the same on every mesh. The steps of a plan are neither: a window of a file is opened anew, with no step from its parent, and a sort has a map on one mesh and none on another |
| The workers' `Lazy` shards | They are how a collective or a writer asks a stage, a file or a view for one box. The schedule decides which operands are lazy, so the driver predicts their cost |

`Step`'s three booleans for how it reads became one `Reading`. The others remain, grouped by the question that they answer.
Most are independent of each other, so an enumeration would not shorten them, and we did not find a better form.
