# The journal, by subject

One entry for each design decision: the problem, the options and their figures, and the wrong guesses.
An entry is not rewritten when the design moves on, so this page marks what no longer holds. Add a line for each new one.

## Layouts, rules and movement

- [One driver, and workers that all run one stream](one-driver.md)
- [Explicit cuts, and dimensions that remember their factors](explicit-cuts.md)
- [Rules as data, and what a plan costs](rules-as-data.md)
- [Every operation is a rule](every-operation-a-rule.md)
- [Partials are reduced first, and no float is scaled](partials.md)
- [The memory bound, on real memory](releasing-while-sending.md)
- [An all-to-all goes a few peers at a time, and sends ahead](all-to-all-in-phases.md)
- [One routed exchange for all indexing](routed-exchange.md)
- [A result takes the place of its moved operand](results-over-moved-operands.md)

## The graph, the scheduler and the compiler

- [One pending graph](pending-graph.md)
- [One indexing map](indexing-map.md)
- [Planning for memory](planning-for-memory.md)
- [Cutting a loop into blocks of time, and planning at first sight](blocks-of-time.md)
- [Doing a batch one panel at a time](panels-of-columns.md)
- [Products that tiles cannot change](thin-products.md)
- [Reading twice in place of spilling](streaming.md). **Partly superseded** by [panels-of-columns](panels-of-columns.md) and the next.
- [Analyses that nobody had planned for](analyses-that-nobody-planned-for.md)
- [Archives, measured beside Dask and b86cd0c](archives-measured.md)
- [What still stands beside the graph](beside-the-graph.md)
- [Stages](stages.md). **Partly superseded** by [indexing-map](indexing-map.md) and [planning-for-memory](planning-for-memory.md).
- [A stage as one loop nest](loop-nests.md)
- [Compiled loops, and who compiles them](compiled-loops.md). **Partly superseded** by [stages](stages.md) and [loop-nests](loop-nests.md).
- [An order of adding that tiles cannot change](summation-order.md)
- [An error in the data is a value](faults-as-values.md)
- [Spill is a mapped file](spill.md)
- [Fusion: who decides, and what is never stored](fusion.md). **Superseded** by [pending-graph](pending-graph.md) and [stages](stages.md).
- [Temporaries in operations built from others](temporaries.md). **Superseded** by [pending-graph](pending-graph.md).
- [Files are deferred values](deferred-values.md)

## Algorithms

- [Sorting by exact cuts, and quantiles without sorting](sorting-and-selection.md)
- [Sliding windows that are never stored](sliding-windows.md)
- [Reducing by group](reducing-by-group.md)
- [Factorising tall and wide matrices](tall-matrices.md)
- [Random arrays that no mesh can change](random-numbers.md)

## NumPy, xarray and users' code

- [NumPy's functions by name, and users' functions by value](numpy-protocols.md). **Partly superseded** by [users-code](users-code.md).
- [Views over immutable values](views-over-values.md)
- [Users' functions are black boxes](users-code.md)
- [Chunks as labels, and other people's packages](chunks-as-labels.md). **Partly superseded** by [users-code](users-code.md).
- [How xarray is plugged in](xarray.md)
- [Checking the user's collectives](local-map-roll-call.md)
- [Arrays between the driver and its own machine's workers](transfers.md)
- [Patching other packages only on request](patches-on-request.md)
- [Shrinking the API, the operations and the plans](shrinking-the-api.md)

## Files and the store

- [The commit protocol](commit-protocol.md)
- [Owners, pins, and a lock that can be taken away](owners-and-pins.md)
- [Going around a slow or full disk](slow-and-full-disks.md)
- [The baseline, and the speed of the store](store-speed.md)
- [Reading only the chunks that are needed](reading-by-chunks.md)
- [A write that fails invents nothing](failed-writes.md)

## Clusters and links

- [Slurm and Ray own the cluster](engines.md)
- [Which machine gets which ranks](seating.md)
- [One format, TLS, one RPC and one watchdog, and a seal on array traffic](links.md)
- [MPI as a second transport](mpi.md)
- [Our own deadlines, and what they measured on real machines](deadlines.md)
- [Shrinking the launchers, the links and the store, and why an agent ends](shrinking-the-system.md)
- [One broker holds the Ray connection](broker.md). **Superseded** by [engines](engines.md).
- [Forty people on one cluster](sharing.md). **Superseded** by [engines](engines.md).
- [Slow machines: suspect by the job's figures, convict by others, and move by a planned recovery](laggards.md). **Superseded** by [seating](seating.md).

## Failure and recovery

- [A fault costs what it broke](mending.md)
- [Cancelling: agree on the last collective, and keep what every rank has](cancelling.md)
- [Recovery by replay](recovery-by-replay.md). **Partly superseded** by [pending-graph](pending-graph.md) and [mending](mending.md).

## Tools and documentation

- [Explaining a function by running it on twins](explain-by-twins.md)
- [The live page and the bars ride on the heartbeat](live-page.md)
- [A documentation site whose examples run](documentation.md)
- [Checking the pages against the code](checking-the-docs.md)
- [Help that is generated, and other packages' tests](generated-help.md)

## Measurements

- [First calls, and one line at a time](first-calls-and-single-lines.md), with the present figures for the speed targets
- [Whole analyses, before and after the new scheduler](general-speed.md). **Partly superseded** by the above.
- [What broke with size](scale.md). Most of the figures are from before stages.
- [Spill that is larger than the system's cache](larger-than-the-cache.md)
- [The three analyses against Dask](analyses.md)
- [The speed targets, side by side](speed-targets.md)
- [Earlier runs on many machines](earlier-scaling.md)
- [Earlier measurements](earlier-measurements.md)

## Tests and reviews

- [What the campaigns of faults found](chaos.md). The campaigns are from before stages.
- [The promises, after the core was replaced](promises-after-stages.md)
- [The promises, after steps gained maps](promises-after-the-map.md)
- [The promises, under more kinds of fault](promises-under-more-faults.md)
- [The campaign of random programs](random-programs.md)
- [Fuzzing every parser](fuzzing.md)
- [Fitting the tests into ten minutes on two cores](test-budget.md)
- [What the long forms, and other versions, found](long-forms.md)
- [Wrong answers at the edges](wrong-answers.md)
- [A maintainer's reading](maintainers-reading.md)
- [Reading the driver](reading-the-driver.md)
- [Reading the stages](reading-the-stages.md)
- [A third reading: NumPy's functions](reading-the-functions.md)
- [Readings of the new scheduler and the compiler](reading-the-new-core.md)
- [A reading of files, xarray and linear algebra](reading-files-and-algebra.md)
- [Readings of the writers and the store](readings-of-writers-and-store.md)
