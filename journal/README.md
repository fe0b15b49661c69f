# The journal, by subject

One entry for each design decision: the problem, the options and their figures, and the wrong guesses.
An entry is not rewritten when the design moves on, so this page marks what no longer holds. Add a line for each new one.
The developers, readers and testers in these entries are models. None of their reviews is a person's.

Start with [the targets that were met and missed](targets-met-and-missed.md).

## Layouts, rules and movement

- [One driver, and workers that all run one stream](one-driver.md)
- [Explicit cuts, and dimensions that remember their factors](explicit-cuts.md)
- [Rules as data, and what a plan costs](rules-as-data.md). **Partly superseded** by [cost-model](cost-model.md).
- [Every operation is a rule](every-operation-a-rule.md)
- [Partials are reduced first, and no float is scaled](partials.md)
- [The memory bound, on real memory](releasing-while-sending.md)
- [An all-to-all goes a few peers at a time, and sends ahead](all-to-all-in-phases.md)
- [One routed exchange for all indexing](routed-exchange.md)
- [A result takes the place of its moved operand](results-over-moved-operands.md)
- [A plan is priced by its busiest link](cost-model.md)
- [Routes go one mesh axis at a time, and may broadcast](machines-in-routes.md)
- [A product chooses its own grid](product-grids.md)
- [An operation with no other plan may hold 1 GiB](last-resort.md)
- [Shapes that are alike lie alike](default-layouts.md)
- [Reducing before moving](reducing-before-moving.md)
- [Moving only what is needed, and only once](moving-less.md). **Partly superseded** by the next.
- [Products at many lags move their array once](lags.md)
- [Halos travel while the tiles run](hiding-halos.md)
- [Small collectives: together, by a wider tree, and along the axes](small-collectives.md)
- [Moving an array, and not its repeats](moving-the-source.md)
- [A machine holds a large replica once](shared-replicas.md)
- [Planning a product on a long mesh of 4,096](planning-on-long-meshes.md)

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
- [Bringing the compiled loops nearer to loops by hand](faster-loops.md)
- [Formulas: functions that are written once, and also compiled](formulas.md)
- [One compiled loop for group-bys and scans](folds.md)
- [Loops of small calls](loops-of-small-calls.md)
- [A fast thread helps a slow one](sharing-tiles.md)
- [A loop's first state gives way](first-states-give-way.md)
- [Compiled loops, and who compiles them](compiled-loops.md). **Partly superseded** by [stages](stages.md) and [loop-nests](loop-nests.md).
- [An order of adding that tiles cannot change](summation-order.md)
- [An error in the data is a value](faults-as-values.md)
- [Spill is a mapped file](spill.md). **Partly superseded** by the next.
- [Stages take spill through buffers](spill-through-buffers.md)
- [A write streams though there is room](streaming-by-default.md)
- [A gufunc of an archive streams in blocks that its layout fixes](gufuncs-of-archives.md)
- [Windows, anomalies and model states that stream](what-can-stream.md)
- [Fusion: who decides, and what is never stored](fusion.md). **Superseded** by [pending-graph](pending-graph.md) and [stages](stages.md).
- [Temporaries in operations built from others](temporaries.md). **Superseded** by [pending-graph](pending-graph.md).
- [Files are deferred values](deferred-values.md)
- [Costs that grew faster than the work](cliffs.md)
- [A stencil takes whole rows](seams.md)
- [Short products use fused multiply-add](fused-products.md)

## Algorithms

- [Sorting by exact cuts, and quantiles without sorting](sorting-and-selection.md)
- [Sliding windows that are never stored](sliding-windows.md)
- [Reducing by group](reducing-by-group.md)
- [Factorising tall and wide matrices](tall-matrices.md)
- [Factorising one large square matrix](large-square-matrices.md)
- [`eigh`, `svd` and `qr` of one large matrix](large-spectra.md)
- [Random arrays that no mesh can change](random-numbers.md)
- [Scans and sorts of a merged dimension](merged-scans.md)
- [Masks by runs, long rows without copies, and transposes in registers](runs.md)
- [FFTs of singles](ffts-in-singles.md)
- [Sparse operators are placed once](sparse-operators.md)
- [Points go to the data](points-to-the-data.md)
- [Everyday operations again: copies, tiles and sorts](copies-tiles-and-sorts.md)

## NumPy, xarray and users' code

- [NumPy's functions by name, and users' functions by value](numpy-protocols.md). **Partly superseded** by [users-code](users-code.md).
- [Views over immutable values](views-over-values.md)
- [Users' functions are black boxes](users-code.md). **Partly superseded** by [declared-imports](declared-imports.md) and the two after it.
- [Chunks as labels, and other people's packages](chunks-as-labels.md). **Partly superseded** by [users-code](users-code.md).
- [How xarray is plugged in](xarray.md)
- [Checking the user's collectives](local-map-roll-call.md)
- [Arrays between the driver and its own machine's workers](transfers.md)
- [Patching other packages only on request](patches-on-request.md)
- [Shrinking the API, the operations and the plans](shrinking-the-api.md)
- [Declared imports, in place of mirroring packages' state](declared-imports.md)
- [Auditing a user's function on real blocks](audit-of-functions.md)
- [A checksum for each cell of a function's result](checksums-of-functions.md)
- [Elements that a function never writes](unwritten-elements.md)
- [Our scalars are read at each entrance to a table](pandas-entrances.md)
- [SciPy from tables and a few mechanisms](scipy-by-tables.md)
- [Masked arrays are refused as operands](masks.md)
- [Collectives in loops and branches have names](named-collectives.md)
- [A function of blocks gets the chosen chunks, or is refused](chosen-chunks.md). **Partly superseded** by the next.
- [A function gets the blocks that `chunks` shows](shown-blocks.md)
- [Foreign arrays are read before the mesh's lock is taken](foreign-arrays-first.md)
- [Holding a function to the files of its call](files-of-functions.md)
- [Comparing a declared module's values](declared-values.md). **Taken out.**
- [Floating-point warnings under a filter that makes them errors](warnings-as-errors.md)

## Files and the store

- [The commit protocol](commit-protocol.md)
- [Owners, pins, and a lock that can be taken away](owners-and-pins.md)
- [Going around a slow or full disk](slow-and-full-disks.md)
- [The baseline, and the speed of the store](store-speed.md)
- [Reading only the chunks that are needed](readings/by-chunks.md)
- [A write that fails invents nothing](failed-writes.md)
- [The store's second format](store-format-2.md)
- [Saving and loading at the hardware's pace](lean-store.md)
- [Racks, fixed groups and three copies](racks-and-groups.md)
- [A large store stays quick](large-store.md)
- [Chunks have one lean path](one-path-for-chunks.md)
- [xarray opens one file of each kind](opening-many-files.md)
- [A store is begun on purpose, and is known by its identity](store-identity.md)
- [A source is read lazily only if its version was noted before it was described](file-versions.md)
- [Another mesh, saved times, slow sites and files of many variables](carrying-and-slow-sites.md)
- [Files on NFS](nfs.md)
- [Cancelling a silent writer's requests in an object store](fencing.md)
- [Never giving up the only copy](only-copies.md)
- [Admitting a write on its line](admitting-writes.md)
- [A folder store is begun on purpose](beginning-on-purpose.md)
- [The order of saves](order-of-saves.md)
- [Telling a sick drive from a sound one](sick-drives.md)
- [Three losses that stay as limits, and old suspects](store-limits-tried.md)
- [Saving datasets, and pickling opened ones](saving-datasets.md)
- [Saves in Google's buckets](googles-buckets.md)
- [A large Zarr array is listed where it is read, and not as it is opened](late-listing.md)
- [A writer chooses zstd's level by trying whole chunks](zstd-levels.md)
- [Coding a chunk in one pass, and sharing a save's syncs](byte-planes.md)
- [The bytes of a save and a load, on slow machines](bytes-of-a-save.md)
- [The manifest names the disks that have each file](homes-on-record.md)
- [Opening a bucket by its listings](listing-a-bucket.md)
- [Passing many silent disks with few buffers](lost-racks.md)
- [One slow machine in a save](slow-machines-in-a-save.md)

## Clusters and links

- [Slurm and Ray own the cluster](engines.md)
- [Which machine gets which ranks](seating.md)
- [A small mesh does not wait beside idle cores](lending-cores.md)
- [One format, TLS, one RPC and one watchdog, and a seal on array traffic](links.md)
- [Large buffers on the one RPC](bulk-rpc.md)
- [Several TCP streams to a neighbour](streams.md). Built, and taken out.
- [Starting a mesh: what was done one machine after another](starting.md)
- [MPI as a second transport](mpi.md)
- [Our own deadlines, and what they measured on real machines](deadlines.md)
- [Shrinking the launchers, the links and the store, and why an agent ends](shrinking-the-system.md)
- [One broker holds the Ray connection](broker.md). **Superseded** by [engines](engines.md).
- [Forty people on one cluster](sharing.md). **Superseded** by [engines](engines.md).
- [Slow machines: suspect by the job's figures, convict by others, and move by a planned recovery](laggards.md). **Superseded** by [seating](seating.md).
- [Dask as a third engine](dask-as-an-engine.md)
- [What a local mesh takes](what-a-local-mesh-takes.md)

## Failure and recovery

- [A fault costs what it broke](mending.md)
- [Three kinds of recovery, and what keeps them apart](three-kinds-of-recovery.md)
- [Successors: repeating one machine's work, and not everyone's](successors.md)
- [Successors on 16 real machines](losses-on-sixteen-machines.md)
- [A job gets further, however often its machines are taken](getting-further.md)
- [A mesh outlives its head](outliving-the-head.md)
- [A new driver carries on from the last one's checkpoint](resuming.md)
- [Leads on recovery that got no case](leads/recovery.md)
- [Cancelling: agree on the last collective, and keep what every rank has](cancelling.md)
- [Recovery by replay](recovery-by-replay.md). **Partly superseded** by [pending-graph](pending-graph.md) and [mending](mending.md).
- [A simulator of failover, and the faults that it found](failover-simulator.md)
- [Cutting a successor's fixed costs](quicker-successors.md)
- [Failover as a pure state machine](failover-states.md)
- [An elastic mesh: its shape stays, and its ranks move](elastic-mesh.md)
- [A second loss after a full recovery](second-loss.md). **Partly superseded** by [floors-of-a-loss](floors-of-a-loss.md).
- [Keeping a way back](ways-back.md)
- [One save for a checkpoint's arrays](shared-checkpoints.md)
- [Workers that are killed for memory](killed-for-memory.md)
- [Functions that the user vouches for](pure-functions.md)
- [What a lost machine must cost, and what it cost beyond that](floors-of-a-loss.md)
- [What a loss costs above its floor](above-the-floor-of-a-loss.md)
- [A killed write carries on from its receipts](resumed-writes.md)

## Tools and documentation

- [Explaining a function by running it on twins](explain-by-twins.md). **Partly superseded** by [sandbox](sandbox.md).
- [The live page and the bars ride on the heartbeat](live-page.md)
- [A documentation site whose examples run](documentation.md)
- [Checking the pages against the code](checking-the-docs.md)
- [Help that is generated, and other packages' tests](generated-help.md)
- [Explaining a job in the kernel's sandbox](sandbox.md)
- [A bare dry run must be asked for](bare-dry-runs.md)
- [One mechanism for each job, and two corners that became refusals](one-mechanism-each.md)
- [Looking for 5,000 lines to delete, and finding under 200](superseded-fallbacks.md)

## Measurements

- [First calls, and one line at a time](first-calls-and-single-lines.md), with the present figures for the speed targets
- [Whole analyses, before and after the new scheduler](general-speed.md). **Partly superseded** by the above.
- [The lean save, hidden halos and fewer rounds, on 16 machines](sixteen-machines.md)
- [What the main job lost at its real size, and where its time goes at "medium"](main-job-at-size.md)
- [The main job at 3 TB, with the lean save and successors](three-terabytes-again.md)
- [1,024 workers on one computer, and 4,096 on 32 machines](4096-workers.md)
- [512 workers on one computer: a target that was missed](fixed-costs-of-a-worker.md)
- [Everyday operations in memory, beside the best peer](everyday-in-memory.md)
- [What refusing in place of guessing cost](cost-of-refusing.md)
- [What broke with size](scale.md). Most of the figures are from before stages.
- [Spill that is larger than the system's cache](larger-than-the-cache.md)
- [The three analyses against Dask](analyses.md)
- [The speed targets, side by side](speed-targets.md)
- [Earlier runs on many machines](earlier-scaling.md)
- [Earlier measurements](earlier-measurements.md)
- [Starting the agent beside the driver's imports](starting-early.md)
- [Keeping schedules on disk](plans-on-disk.md). **Since deleted.**
- [Between the main job's two stages, on one machine](hiding-the-driver.md)
- [The main job in two thirds of its time, on real machines](two-thirds-on-real-machines.md)
- [Where the main job's time goes](where-the-time-goes.md)
- [Where the time goes at 3 TB, and what faults do there](time-at-three-terabytes.md)
- [The long tail of the main job](long-tail.md)
- [Renaming the private words](usual-words.md)
- [Fresh pages in every cycle, and processors of two speeds](fresh-pages-and-slow-processors.md)
- [Why a save leaves half of the cores idle](idle-cores-in-a-save.md)
- [What a whole script spends, beside Dask](whole-scripts.md)

## Tests and reviews

- [Work that was kept aside](work-kept-aside.md)
- [Verdicts on what was known at 444eece](verdicts.md)
- [Leads on files](leads/files.md)
- [Leads from trying the fixes](leads/from-the-fixes.md)
- [Checks after the fixes of the outside cases](checks-after-the-outside-cases.md)
- [Records under faults, at 23b8f574](readings/records-under-faults.md)
- [A test of what 23b8f574 changed in the core and its clients](readings/testing-the-elastic-mesh.md)
- [A test of the operator's tools, at 23b8f574](readings/testing-the-operators-tools.md)
- [A model's test of the last fixes to blocks, resumed jobs, pickled stores and cache folders](readings/testing-the-last-fixes-to-blocks.md)
- [A check of the ways back, and of scaling](readings/testing-the-ways-back.md)
- [Checking the fixes for sick drives and copies](readings/testing-sick-drives.md)
- [A test of the rule that refuses a function's touches](readings/testing-the-rule-for-touches.md)
- [A model's test of the blocks that a function gets](readings/testing-shown-blocks.md)
- [A test of the fixes to reading files](readings/testing-changed-files.md)
- [A check of the fixes to the order of saves, pins, links and datasets](readings/testing-the-order-of-saves.md)
- [Tests that had been loosened](loosened-tests.md)
- [The tests with no pins, on conda-forge's Python, and with the oldest versions](with-no-pins.md)
- [Where the pages disagreed](disagreements.md)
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
- [Reading the driver](readings/the-driver.md)
- [Reading the stages](readings/the-stages.md)
- [A third reading: NumPy's functions](readings/the-functions.md)
- [Readings of the new scheduler and the compiler](readings/the-new-core.md)
- [A reading of files, xarray and linear algebra](readings/files-and-algebra.md)
- [Readings of the writers and the store](readings-of-writers-and-store.md)
- [Trying to break declared imports](readings/declared-imports.md)
- [A reading of the audit](readings/audit.md)
- [A reading of the sandbox and of dry runs' blocks](readings/sandbox.md)
- [A second reading of the writers](readings/writers.md)
- [A second reading of file versions](readings/sources.md)
- [A reading of only copies, writes and checked spill, and of the pandas, SciPy and flox wrappers](readings/keeping.md)
- [A reading of the store's identity and second format](readings/store-format-2.md)
- [The first fresh test of `skerry.scipy`](readings/scipy-first-test.md)
- [Testing the prices, grids and reductions ahead of moves](readings/plans-and-origins.md)
- [A fresh test of the lean save and load](readings/lean-store.md)
- [A reading of hidden halos, shared tiles, the faster loops and bundles](readings/halos-and-bundles.md)
- [Opened files, mounts, pilots, and the tests that changed with them](readings/files-mounts-and-pilots.md)
- [A fresh test of the large dense algebra](readings/dense.md)
- [A fresh test of the compiled formulas, and of loops of small calls](readings/formulas-and-loops.md)
- [A fresh test of resuming, successors and the paths for chunks](readings/resuming-successors-and-chunks.md)
- [Keeping tests from failing by chance](test-isolation.md)
- [A test of three late fixes](readings/testing-three-late-fixes.md)
- [Testing five new checks of users' functions](readings/testing-checks-of-functions.md)
- [Testing four fixes to wrong answers](readings/testing-warnings-and-buckets.md)
- [A test of the work on starved machines, checked loops, kept memory and lost racks](readings/testing-the-long-tail.md)
- [Old leads to wrong answers, tried again](leads/old-wrong-answers.md)

## Bugs

One entry for each cause, from the outside check of 212931b onwards. Each is fixed unless it says otherwise.

- [The runs of the check of promises](promise-checks.md)
- [The outside check of elastic meshes, reused work and late listing](final-checks-history.md)
- [The last checks of the release: a first reader, old stores, old examples and random programs](final-checks-release.md)
- [The last checks of failover and the elastic mesh](final-checks-faults.md)
- [The long forms of the tests, after the fixes](long-forms-after-the-fixes.md)
- [Reading the fixes of the readings of writers and of waiting](readings/claim-fixes.md)
- [A reading of the places where the fixes cross](readings/crossings-design.md)
- [Trying to break the guards on shipped state](readings/guards-design.md)
- [A reading of the fixes that had had none](readings/last-design.md)
- [A reading of the fixes to the memory limit](readings/limit-design.md)
- [A reading of the filter on a look's programs, and of the sums that guard spill](readings/look-programs-design.md)
- [Reading the looks again](readings/looking-again.md)
- [Reading the fixes for looks, persist, reads and spill](readings/looking-fixes.md)
- [A reading of the fixes to looks, persisting, stale files and damaged spill](readings/looks-design.md)
- [Moves, the limit and spill, read again](readings/memory-again.md)
- [Reading the fixes to the memory of moves](readings/moves-design.md)
- [Reading the fixes for options set at import](readings/preamble-fixes.md)
- [A reading of the fixes that the first readings made](readings/second-fixes.md)
- [A second reading of the security fixes](readings/security-fixes.md)
- [Reading the shipping of functions again](readings/shipping-again.md)
- [Trying to break the shipping of state](readings/shipping-design.md)
- [Reading the fixes for users' functions](readings/shipping-fixes.md)
- [A reading of the last small fixes](readings/small-fixes.md)
- [The store and the nodes, read again](readings/store-again.md)
- [A reading of the joining of stores, and attacks from second accounts](readings/store-design.md)
- [A reading of the store's fixes](readings/store-fixes.md)
- [Reading the values and the readers again](readings/values-again.md)
- [Reading the fixes to values](readings/values-fixes.md)
- [A third reading of waiting, signals and recovery](readings/waiting-again.md)
- [A second reading of the driver's waiting, its recovery, and the fixes to values](readings/waiting-design.md)
- [Reading the fixes to waiting, signals, cancelling and recovery](readings/waiting-fixes.md)
- [A second reading of the protocol for writing Zarr and NetCDF](readings/writer-fixes.md)
- [A third reading of the write protocol](readings/writers-again.md)
- [A reading of the write protocol's design](readings/writers-design.md)
- [Carrying the state of packages, and not the lines that set it](state-not-lines.md). **Superseded** by [declared-imports](declared-imports.md).
- [The rows of the ledger that had no verdict](suspects-ledger.md)
- [Suspects and ledger rows on the memory limit](suspects-limit.md)
- [Suspects and loosened promises: looks, persist, reads and spill](suspects-looks-and-reads.md)
- [Loosened tests of the memory of moves](suspects-moves.md)
- [Suspects about users' functions](suspects-shipping.md)
- [Suspects: the store, the nodes and security](suspects-store.md)
- [Leads on the store that gave no bug](leads/store.md)
- [Suspected wrong values](suspects-values.md)
- [Leads on values](leads/values.md).
- [Suspects on hangs, signals, recovery and clusters](suspects-waiting.md)
- [Leads on functions, dry runs and clusters](leads/functions-and-clusters.md)
- [Leads that the latest testers left](leads/last-testers.md)
- [The suspects and loosened promises about writing](suspects-writers.md)
- [What the fixes cost](what-the-fixes-cost.md)
- [What changed before 1df7273, and what each fix cost](earlier-changes.md)
- [Each upgrade in full](upgrade-details.md)
- [A manual of half the length](manual.md)
- [Trying to break the fixes to constants, singletons, overlays and a colleague's folder](readings/constants-and-singletons.md)
- [Testing the fixes to NetCDF and delayed writes](readings/netcdf-fixes.md)
- [What four testers found at e6a87bc](testers.md)
- [Reading the looks' open files and sweeper, and the buffers of spill](readings/handles-and-buffers.md)
- [Trying to break the fixes to the store, to cancelling and to comparisons](readings/store-cancels-comparisons.md)
- [A reading of the fixes to region writes and to looks at other clients](readings/regions-and-remote-looks.md)
- [A reading of the checks that are made as a dataset is opened](readings/opening-checks.md)
- [Testing the fixes to Slurm's endings and spares](readings/slurm-endings.md)
- [A reading of the fixes to the store and its tools](readings/store-surroundings.md)
- [A reading of the fixes to held objects, options and notes of opening](readings/notes-of-opening.md)
- [Reading the mends to looks, waiting saves and comparisons](readings/mends-of-mends.md)
- [A reading of the mends to opening files and to looks](readings/mends-to-opening-and-looks.md)
- [A reading of the fixes to a formula's tiles, SciPy's scalars and renamed stores](readings/tiles-scalars-and-sites.md)
- [Reading the check of openings, comparisons with zones and objects, and spill's buffers](readings/openings-and-buffers.md)
- [A reading of the second reading of files, and of the guards on archives, SQLite and Arrow](readings/rereading-and-endings.md)
- [A reading of the fixes to delayed writes, group-bys and comparisons with pandas](readings/group-bys-and-pandas.md)
- [Trying the fixes to Pint, Matplotlib, deques and Numba's tables](readings/units-and-tables.md)
- [Reading the fixes to the order of saves, to removals and to lost rosters](readings/places-and-salvage.md)
- [A reading of the fixes to caches, moved Dask arrays and templates](readings/caches-and-moved-arrays.md)
- [A reading of the fixes to moved Dask graphs, caches, templates and pandas](readings/moved-graphs-and-pandas.md)
- [Reading the fixes to drives, cuts and damaged records](readings/drives-cuts-and-records.md)
- [Trying the fixes to named tuples and to packages' loaders](readings/replaced-values.md)
- [A reading of the fixes to held datasets, scalars' errors, NumPy's look-up and writes over a store](readings/held-datasets-and-scalars.md)
- [Trying the fixes to `persist()`, to stores' URLs and to tuples that a worker keeps](readings/persist-and-kept-tuples.md)
- [A reading of the fixes to a tall QR's spill, killed readers, held datasets and templates](readings/spilled-blocks-and-killed-readers.md)
- [Reading the fixes to changes of roster, and to records in doubt](readings/changes-of-roster.md)
- [Reading the fixes to the salvage and to the search for added disks](readings/stamps-and-lists.md)
- [A reading of the wrappers of pandas](readings/wrappers-of-pandas.md)
- [Trying the refusal of a write on its line](readings/refused-writes.md)
- [Trying the further samples, and the refusal of a number that says loaded](readings/more-samples.md)
- [Reading the last fixes to damaged records, the salvage and pandas's `replace`](readings/last-fixes-to-records.md)

### Data was lost

- [A write through an HDF5 link overwrote another variable](bugs/write-through-a-link.md)
- [A disk that a move left behind passed for the store's, beside one that had stayed](bugs/left-behind-disk-met-one-that-stayed.md)
- [A dry run's block emptied a table, and blanked a GeoTIFF](bugs/dry-run-blanked-a-geotiff.md)
- [A first folder that was refilled under its server forgot the further drives](bugs/refilled-disk-forgot-its-further-drives.md)
- [A copy under a missing mount is not always noticed](bugs/copy-under-a-mount-that-is-not-noticed.md)
- [Disks of a used backup pass for the store's if they start first](bugs/disks-of-a-copy-that-start-first.md). **Partly fixed.**
- [A disk of the copy that a move left behind passed for the store's](bugs/disk-that-a-move-left-behind.md)
- [`z[...] = x` lost values if `x` came from `z`](bugs/zarr-assigned-its-own-values.md)
- [A delayed write destroyed what its Dask variable had yet to read](bugs/template-over-a-source-of-dasks.md)
- [`dask.array.store` wrote over a file that it had yet to read](bugs/stored-over-its-open-source.md)
- [Dask's part of a delayed write went into a colleague's store](bugs/dask-filled-a-template-in-place.md)
- [`persist()` returned before a `Client` had read Dask's variable](bugs/persist-did-not-wait-for-a-client.md)
- [`zarr.create_array(path, data=x, overwrite=True)` deletes what `x` has yet to read](bugs/create-array-over-its-source.md)
- [A Zarr filter that rounds turns gaps into numbers](bugs/rounding-filter-changes-the-fill-value.md)
- [A disk of a backup that has been used passed for the store's](bugs/backup-served-beside-the-store.md)
- [Three looks at a folder waited for ever on a hung mount](bugs/store-waited-on-a-hung-mount.md)
- [A restore that had yet to bring its roster said that nothing is saved](bugs/restore-without-its-roster.md)
- [A copy that was left under a mount point passed for the store](bugs/copy-left-under-a-mount-point.md)
- [A held-up save whose clock is ahead replaces a later one](bugs/held-save-with-its-clock-ahead.md)
- [A backup under the store's own path used the store's further drives](bugs/restored-disk-used-the-originals-drives.md)
- [`skerry run` did not run a script quite as Python does](bugs/run-took-back-the-main-module.md)
- [A running server was refilled under a mount that had gone](bugs/server-refilled-under-a-missing-mount.md). **Partly fixed.**
- [A disk that was stopped during `share` served a former reader](bugs/stopped-disk-served-a-former-reader.md)
- [The daily reading told nobody of what it could not mend](bugs/daily-reading-was-silent.md)
- [A lost further drive was repaired late](bugs/lost-further-drive-repaired-late.md)
- [Repair removed a copy of the wrong size without reading the others](bugs/wrong-sized-copy-removed-unchecked.md)
- [A job's own file hid a bare mount point](bugs/jobs-own-file-hid-a-bare-mount-point.md)
- [A renamed store took a copy's disk](bugs/renamed-store-took-a-copys-disk.md)
- [Writes went to a copy, or only rebound a name](bugs/writes-that-went-to-a-copy.md)
- [Held save replaces a returned one that began under a second later](bugs/held-save-replaces-a-returned-one-that-began-under-a-second-later.md)
- [An append took a NetCDF 4 file from a writer that had no lock](bugs/writer-without-a-lock.md)
- [A write deleted a folder that a killed writer had swapped away](bugs/stranger-in-a-lobby.md)
- [Servers wrote under the mount points of missing drives](bugs/server-wrote-under-a-mount-point.md)
- [A server forgot its rack while Slurm was silent](bugs/server-forgot-its-rack.md)
- [Served disks gave an older version when opened as a folder](bugs/served-disks-opened-as-a-folder.md)
- [A save returned though `rm` had removed it](bugs/save-returned-after-rm.md)
- [A second `rsync` missed a commit](bugs/rsync-missed-a-commit.md)
- [A save committed a manifest that no load accepts](bugs/manifest-that-no-load-accepts.md)
- [Loaded version that is removed on full disks is never repaired](bugs/loaded-version-that-is-removed-on-full-disks-is-never-repaired.md)
- [A live reader's pins were lost](bugs/live-pins-were-lost.md)
- [An array that was persisted from a read-only store went with its version](bugs/persist-of-an-unpinned-load.md)
- [Arrays were let go for copies that nobody had checked](bugs/let-go-for-an-unchecked-copy.md).
- [A successor put a function's files back to an earlier turn](bugs/successor-rolled-files-back.md).
- [Two jobs that made one coordinate relabelled each other's values](bugs/two-jobs-make-one-coordinate.md)
- [A save that was held up replaced one that began later](bugs/late-save-replaced-a-later-one.md)
- [A user's function overwrote its good files](bugs/function-run-on-blanks.md)
- [`verify` read records and manifests from the page cache](bugs/verify-read-records-from-the-cache.md)
- [A disk of a copy brought the copy's changes with it](bugs/disk-of-a-copy-brought-its-changes.md)
- [An account's first save can go under a mount point](bugs/first-save-under-an-unlisted-mount.md)
- [A dry run's block destroyed files through programs and Arrow](bugs/dry-run-programs-and-arrow.md)
- [An older record came back in the place of a damaged or restored one](bugs/doubted-record-was-written-over.md)
- [A damaged spare copy passed `verify`, and then stood in for a lost one](bugs/damaged-spare-copy.md)
- [A worker's copy of a store emptied it, or read something else](bugs/copy-of-a-store-is-another-store.md)
- [A half-restored store passes for the store](bugs/copies-that-pass-for-the-store.md)
- [Containers on one host were given both copies](bugs/containers-passed-for-machines.md)
- [Two buckets' paths that differed after a `#` were one store](bugs/bucket-url-with-a-hash.md)
- [Opening a backup removed its only whole version](bugs/backup-lost-its-only-version.md)
- [zarr's new methods went round our wrappers, and two writers of a shard lost a region](bugs/zarrs-new-methods-went-round.md)
- [Our own HDF5 paths took layouts that they did not know](bugs/hdf5-layouts-we-did-not-know.md)
- [A dry run's block destroys older files through netCDF4, h5py, Parquet or a thread](bugs/block-destroys-old-files.md)
- [A copy in S3 that failed under status 200 counted as done](bugs/copy-fails-under-200.md)
- [Values wrapped as they were stored in a narrow integer type](bugs/encoding-wraps.md)
- [Writes to NFS lost values, and readers saw old files](bugs/nfs-loses-values.md)
- [An SQLite database that is only attached gets an explanation's zeros](bugs/attached-database-gets-zeros.md)
- [A script that was paused as it published to S3 overwrites a later write](bugs/late-copy-in-an-object-store.md). **Partly fixed.**
- [Explaining a job, or a dry run of it, destroys its real output](bugs/looking-writes.md)
- [Applying a function deletes finished results, or starts meshes without end](bugs/module-run-again.md)
- [A job whose account could not be looked up was told that nothing is saved](bugs/nameless-account-finds-nothing-saved.md)
- [A delayed NetCDF write fills a file that another writer has put in its template's place](bugs/netcdf-template-written-over.md)
- [A slow addition undid a colleague's coordinate](bugs/slow-addition-undoes-a-coordinate.md)
- [`mode="w"` deleted a store that lay further below its target](bugs/replacing-a-folder-above-saves.md)
- [A NetCDF write lost the old file, or what another program wrote](bugs/netcdf-write-loses-the-file.md)
- [A persisted array still needs its file](bugs/persist-is-a-cache.md)
- [A persisted view went back to its file](bugs/persisted-view-lost-to-a-relative.md).
- [A scalar that was assigned above a persisted view failed the mesh](bugs/scalar-assigned-above-a-persisted-view.md)
- [A finalizer read zeros for the parent of a persisted slice](bugs/finalizer-reads-a-blank-parent.md)
- [Saved arrays were fetched in turn for ever](bugs/fetches-that-evict-each-other.md)
- [Some steps dropped a mask in silence, or kept one that NumPy drops](bugs/mask-dropped-in-silence.md)
- [The fill values of a `netCDF4.Variable` passed for data](bugs/netcdf4-variable-lost-its-mask.md)
- [Ordinary steps after `x * area` were refused](bugs/masked-results-refused-needlessly.md)
- [Some of xarray's methods raise off the default mesh](bugs/xarray-off-the-default-mesh.md)
- [A cast to big-endian was ignored](bugs/cast-to-big-endian-is-ignored.md)
- [A masked result that replaced its source was lost with a worker](bugs/mask-lost-with-its-replaced-source.md)
- [Zeros from `nan_to_num` became NaN again](bugs/zeros-beneath-a-mask-became-nan.md)
- [A masked result that was cast to big-endian was little-endian](bugs/masked-cast-lost-its-byte-order.md)
- [A reduction into a big-endian `out` raised](bugs/big-endian-out-was-refused.md)
- [A mean over land could not be filled with NaN](bugs/masked-mean-could-not-be-filled.md)
- [Some calls drop a big-endian byte order](bugs/big-endian-is-dropped-by-some-calls.md)
- [`np.ma.median`, `np.asanyarray` and `np.vectorize` drop a mask](bugs/numpys-functions-read-without-the-mask.md)
- [`x.byteswap().view(x.dtype.newbyteorder())` raises](bugs/big-endian-has-no-byteswap.md)
- [A write to an opened file with a large persisted slice is refused](bugs/write-above-a-large-persisted-slice.md). **Open.**
- [An opened file whose save a rerun skipped still needs that file](bugs/skipped-save-of-an-opened-file.md)
- [`select` wrapped a choice that NumPy refuses](bugs/select-wraps-a-choice.md)
- [A date from a big-endian array had swapped ticks](bugs/time-scalar-kept-its-byte-order.md)
- [An empty group of integers summed to -9223372036854775808](bugs/empty-group-summed-to-the-least-integer.md)
- [`DataArray(integers * masked)` stayed integer](bugs/masked-integers-stayed-integers-in-xarray.md)
- [`x * TimedeltaIndex` and `np.maximum(series, x.mean())` raised](bugs/our-numbers-beside-pandas-raised.md)
- [`xr.concat` of ours and Dask's raised with Dask 2027.1](bugs/concat-with-the-newest-dask.md)
- [SciPy's `RegularGridInterpolator` was no instance of `skerry.scipy`'s](bugs/scipys-interpolator-was-not-ours.md)
- [A `memory_limit` just under `ulimit -d` failed the mesh](bugs/limit-just-under-a-cap.md)
- [Ctrl-C could keep an array on the workers until the mesh closed](bugs/ctrl-c-kept-an-array-alive.md)
- [`g[np.isnan(g)] = 0` is refused after a division by a masked array](bugs/land-could-not-be-zeroed-after-a-division.md)
- [A dry run did not count the panels of `cov`](bugs/dry-run-missed-covs-panels.md)
- [Integers were added to a `Timestamp` as ticks](bugs/integers-added-to-a-timestamp.md)
- [`compress` gave its result the condition's enumeration](bugs/compress-takes-the-conditions-metadata.md)
- [`RegularGridInterpolator` raised for latitudes that fall](bugs/grid-interpolator-keeps-our-array.md)
- [A successor crashed on a checkpoint of long doubles](bugs/successor-and-long-doubles.md)
- [Writes to persisted slices of a huge file were refused](bugs/write-beside-a-persisted-slice-of-a-huge-file.md)
- [A slice that had been read left no room for the next](bugs/read-slice-stays-stored.md)
- [The default `memory_limit` ignores `ulimit -d`](bugs/default-limit-ignores-a-cap.md)
- [A replay cannot start from the save of a view or of a partial sum](bugs/replay-passes-over-some-saves.md)
- [A replay discarded the only copy of a pending array](bugs/replay-discarded-a-pending-arrays-copy.md)
- [A release gave up arrays whose files had gone](bugs/release-gave-up-arrays-whose-files-had-gone.md)
- [One array with an error kept a released mesh from coming back](bugs/faulty-array-kept-a-mesh-from-waking.md)
- [Closing a mesh at exit removed a failed script's checkpoint](bugs/close-at-exit-removed-a-checkpoint.md)
- [A spill disk that was full for a moment spoilt arrays for good](bugs/full-spill-disk-spoilt-arrays-for-good.md)
- [Four plans are not the cheapest](bugs/plans-that-are-not-the-cheapest.md). **Open.**
- [A write to its parent lost a persisted slice](bugs/persisted-slice-lost-to-its-parent.md)
- [A computed result that replaced its source had no copy](bugs/computed-result-over-its-source.md)
- [A save that a rerun skipped left its array in its file](bugs/skipped-save-leaves-its-array-unread.md)
- [`persist()` left a variable that had no chunks in its file](bugs/persist-leaves-a-plain-variable.md)
- [Under a Dask `Client`, a delayed write that is computed again reports the earlier outcome](bugs/stale-outcome-under-a-client.md). **Partly fixed.**
- [A store that was unmounted was taken for a new one](bugs/unmounted-store-taken-for-new.md)
- [A write in place that is refused late, for memory, leaves its array unreadable](bugs/write-refused-late.md)
- [Appends through zarr's `CacheStore` overwrite one another](bugs/appends-through-a-cache.md)
- [An archive that an explained job began got its zeros](bugs/archive-begun-by-an-explained-job.md)
- [Arrow really writes in a look, if its file system is named in other ways](bugs/arrow-writes-by-other-names.md)
- [Two servers on one machine held both copies](bugs/both-copies-on-one-machine.md)
- [A chunk of a failed Zarr write could land in another folder](bugs/cancelled-chunk-goes-astray.md)
- [A released mesh loses its arrays with a checkpoint that was removed or damaged](bugs/checkpoints-trusted.md)
- [The claim on a Zarr store let two writers in, or none](bugs/claims-let-two-in-or-none.md)
- [The store deleted files that were in `--data` before it](bugs/data-folder-loses-files.md)
- [A write with `compute=False` goes on after `compute()` has raised](bugs/delayed-write-goes-on.md)
- [A write with `compute=False` fills a store that has replaced its template](bugs/delayed-write-into-a-replaced-store.md)
- [A drive that was given to another store was still cleared by the first](bugs/drive-given-to-another-store.md)
- [If every listed head was blank and the old machines were off, two stores hid each other](bugs/every-head-blank.md)
- [`skerry explain` deletes the tags of expired Icechunk snapshots](bugs/explain-expires-icechunk-tags.md)
- [Through fsspec's caches, appends overwrite one another and workers keep old chunks](bugs/fsspecs-caches.md)
- [A function read a plain dataset from whatever had its name later](bugs/held-dataset-read-later.md)
- [A join of two stores lost a running save, or brought back removed names](bugs/join-lost-a-running-save.md)
- [Keys that differ only by case overwrote each other](bugs/keys-that-differ-by-case.md)
- [`save_mfdataset(compute=False)` lost old files when a later template could not be flushed](bugs/later-template-loses-an-earlier-file.md)
- [`skerry explain` committed to an Icechunk repository](bugs/look-commits-to-icechunk.md)
- [A load said that nothing is saved while the home folder was away](bugs/missing-home-taken-for-a-missing-save.md)
- [A store that has lost most of its rosters, but not all, cannot be repaired](bugs/most-rosters-purged.md)
- [A delayed NetCDF write that failed left blanks, or spoilt the old file](bugs/netcdf-template-outlives-its-failure.md)
- [A NetCDF write to a temporary file's descriptor went to another file](bugs/netcdf-to-a-nameless-file.md)
- [A server's old command took back a drive that another store was using](bugs/old-command-took-a-drive-back.md)
- [After a rollback, unevenly cut saves were not repaired](bugs/older-servers-left-uneven-saves-unrepaired.md)
- [Two jobs made one Zarr store in two versions, and one's data was hidden](bugs/one-store-in-two-versions.md)
- [A persisted array lost its only copy, and then could not be recovered](bugs/only-copy-was-dropped.md)
- [A machine that was paused during a write wakes, and overwrites a later one](bugs/paused-worker-reaches-the-new-store.md)
- [Repair deleted a version that a suspended driver was reading](bugs/pins-are-not-repaired.md)
- [A save that waited put a blank record in place of a damaged one](bugs/place-blanked-a-damaged-record.md)
- [A refused save hid a missing record, and a repair then deleted the chunks](bugs/place-hid-a-missing-record.md)
- [A purge of old files took the roster, and with it the whole store](bugs/purged-roster.md)
- [A damaged record was never repaired beside a dead save](bugs/record-beside-a-dead-save.md)
- [Refilling or forgetting a disk wrote an earlier save's record over a damaged one](bugs/refill-brought-back-an-earlier-save.md)
- [Removing the old version lost a save that was waiting for its workers](bugs/removal-took-a-waiting-save.md)
- [Replacing a Zarr store could leave neither the old one nor the new](bugs/replacing-a-store-loses-both.md)
- [Serving a restored backup deleted the live store's newer saves](bugs/restored-backup-used-the-live-drives.md)
- [A salvaged store takes another's disk for its own, and its own old disk for another's](bugs/salvage-cannot-tell-whose-disks.md)
- [A salvage took an old record for the latest, and deleted the later save](bugs/salvage-trusts-too-few-records.md)
- [A running save began a renamed store again](bugs/save-began-a-renamed-store-again.md)
- [Saving a dataset drops its coordinates in silence](bugs/save-drops-coordinates.md)
- [Blank machines that started first founded a second store](bugs/second-store.md)
- [A slow write to a region brought back a value that another had replaced](bugs/shared-chunk-changed-back.md)
- [A repair wrote an earlier save's record over a damaged one](bugs/stale-record-over-a-damaged-one.md)
- [A delayed write that was stopped as it checked its template lost the old file](bugs/stopped-as-it-checks-its-template.md)
- [A colleague could make my save or repair change my files outside the store](bugs/store-led-outside.md)
- [A colleague could have a write or a look delete your closed folder](bugs/swapped-folder-is-deleted.md)
- [A temporary file that was still open read as empty after `to_netcdf`](bugs/temporary-file-reads-as-empty.md)
- [Opening a folder another way hid every save in it](bugs/two-kinds-in-one-folder.md)
- [`verify` passed a store that one more lost machine would destroy](bugs/verify-passes-a-store-at-risk.md)
- [A colleague could have my Zarr or NetCDF write replace, delete or publish my closed files](bugs/write-led-to-closed-files.md)
- [`to_zarr(mode="w")` still deleted every save of a store in S3](bugs/write-over-a-store-in-s3.md)
- [`to_zarr(mode="w")` deleted every save of the mesh's own store](bugs/write-over-a-store-of-saves.md)
- [A Zarr write went to another place than the one that was named](bugs/zarr-write-goes-elsewhere.md)
- [A late, slow or doubled Zarr write destroyed a good one](bugs/zarr-writes-spoil-each-other.md)

### An answer was wrong

- [A chunk that is deleted from a bucket before its first read gives the fill value](bugs/chunk-deleted-before-its-first-read.md)
- [A table that a later call has cached is given to an earlier one](bugs/table-cached-by-a-later-call.md)
- [A write in strips wrapped values that did not fit](bugs/strips-wrapped-values.md)
- [A second write through the script's map went unnoticed](bugs/second-write-through-a-map.md)
- [An input passed for code, and SQLite's index for an input](bugs/inputs-passed-for-code.md)
- [`unique_counts` miscounted booleans whose bytes are not 0 or 1](bugs/unique-miscounted-odd-booleans.md)
- [A subclass of a distribution converted its points twice](bugs/subclass-of-a-distribution-ran-twice.md)
- [Chunks behind a wrapper that renames them were not watched](bugs/renamed-chunks-were-not-watched.md)
- [`watershed_ift` left its `output=` empty](bugs/output-of-a-watershed-was-not-filled.md)
- [A store within another took over the outer one's link](bugs/link-of-an-outer-store-was-taken.md)
- [`np.errstate(over="raise")` was ignored](bugs/errstate-was-ignored.md)
- [`blockwise` cuts other blocks than Dask's](bugs/blockwise-cuts-other-blocks.md)
- [A trial leaves made-up data in a module's cache](bugs/trial-fills-a-modules-cache.md)
- [A guest can have a disk server call any address](bugs/guest-names-a-fetchs-sources.md)
- [A file that is rewritten during every block passes for the function's scratch](bugs/file-rewritten-during-every-block.md)
- [Another's change to a cache or a mapped file passed for the function's own](bugs/anothers-change-passed-for-the-functions.md)
- [An input that a function links into a new folder can have two versions](bugs/linked-input-has-two-versions.md)
- [Arrow's `OSFile` and `CSVWriter` overwrote files in a dry run](bugs/dry-run-let-arrows-classes-overwrite.md)
- [Arrow's maps, compressed streams and file systems changed files in a dry run](bugs/dry-run-let-arrows-file-systems-act.md)
- [`mem` and `mem-per-cpu` from two files of defaults both reached `sbatch`](bugs/two-ways-of-asking-slurm-for-memory.md)
- [A Dask array lost its mask, or was cut to the dtype that it declared](bugs/chunks-that-dask-misdescribes.md)
- [`verify` passed a link to an old version](bugs/verify-passed-an-old-link.md)
- [A save made a half-restored store pass for whole](bugs/save-made-a-partial-copy-pass-for-whole.md)
- [A folder that was once served hid a later save of 444eece](bugs/served-folder-hid-a-later-save.md)
- [An error's advice made a pair of disks give an older version](bugs/advice-emptied-the-newer-of-a-pair.md)
- [A weighted choice depended on the mesh](bugs/weighted-choice-by-mesh.md)
- [An uncounted entry stood for a missing one](bugs/uncounted-entry-stood-for-a-missing-one.md)
- [The stored zeros of a diagonal matrix hid NaN](bugs/zeros-of-a-diagonal-hid-nan.md)
- [A write to a spline's breakpoints was lost](bugs/write-to-breakpoints-was-lost.md)
- [A web server's failures passed for absence, and its versions came apart from the bytes](bugs/version-apart-from-its-bytes.md)
- [Verify reads the page cache and passes a copy that is damaged on its drive](bugs/verify-reads-the-page-cache-and-passes-a-copy-that-is-damaged-on-its-drive.md)
- [`verify` passed bad headers, and records with too few copies](bugs/verify-passed-weak-records.md)
- [A write through a cache gave its other readers blanks](bugs/vanishing-cache-entry.md)
- [A source of a virtual dataset that could not be opened read as zeros](bugs/unopened-source-reads-as-zeros.md)
- [One result came from two versions of a function's file](bugs/two-versions-of-a-functions-file.md)
- [The trial of dtypes left made-up data in the user's function](bugs/trial-spoilt-the-function.md)
- [A writer could miss that a worker had been given up](bugs/writer-missed-an-overlapping-successor.md)
- [A second run ignored a patch of NumPy's that a first would have refused](bugs/rerun-ignored-a-patch-of-numpy.md)
- [Trial leaves made up data in a module that the function imports](bugs/trial-leaves-made-up-data-in-a-module-that-the-function-imports.md)
- [A function on trial could not pickle an object of a module that it imports](bugs/function-on-trial-could-not-pickle-its-own-classes.md)
- [`generic_filter` left made-up data in the user's function](bugs/scipy-tried-the-users-own-function.md)
- [A trial left made-up data in a module that it was the first to import](bugs/trial-spoilt-a-module-that-it-was-first-to-import.md)
- [Times behaved unlike NumPy's beside xarray and pandas](bugs/times-unlike-numpys-in-xarray.md)
- [Variables and PyYAML's tables did not reach the workers](bugs/state-that-stayed-in-the-script.md)
- [A second run gave the stale result of a function](bugs/stale-results-of-functions.md).
- [SciPy's linear algebra was taken for NumPy's](bugs/scipys-linalg-taken-for-numpys.md)
- [SciPy's keywords went to each block untried](bugs/scipys-keywords-went-untried.md)
- [Kerchunk's index and Icechunk's virtual chunks had no version](bugs/references-had-no-version.md)
- [Answers that differ where the reference is at fault, or arbitrary](bugs/references-at-fault.md). **A limit.**
- [Recovery on a local mesh changes the bits of an array that was read](bugs/recovery-on-a-local-mesh-changes-the-bits-of-an-array-that-was-read.md).
- [The masks in a list of maps were dropped](bugs/masks-in-a-list-were-dropped.md).
- [A variance of windows with `dtype="f4"` lost the differences](bugs/narrow-variance-of-windows.md).
- [Threads lost updates in `np.add(times, ..., out=, where=)`](bugs/threads-lost-updates-of-times.md).
- [A worker with other software gave other values](bugs/other-software-on-a-worker.md)
- [A NetCDF file that was copied over and opened again gave its old values](bugs/old-handle-answers-for-a-new-file.md)
- [Numpys polynomial evaluators pair points with coefficients](bugs/numpys-polynomial-evaluators-pair-points-with-coefficients.md).
- [A name's link led to a half-removed or older version](bugs/link-to-a-half-removed-version.md)
- [A subclass of an interpolator converted its points twice](bugs/interpolators-subclass-ran-twice.md)
- [Three filters had too short a halo](bugs/halos-were-too-short.md)
- [A cubic `interp` beside land depended on the placement](bugs/gap-spoilt-a-workers-block.md)
- [Python 3.14 hid swapped collectives, and refused lazy annotations](bugs/functions-on-python-3-14.md)
- [Function with a temporary folder mixes two versions of a file](bugs/function-with-a-temporary-folder-mixes-two-versions-of-a-file.md)
- [Function that prints mixes two versions of a file](bugs/function-that-prints-mixes-two-versions-of-a-file.md)
- [Some formulas were those of an older NumPy](bugs/formulas-of-an-older-numpy.md)
- [Files that were opened together shared their attributes](bugs/files-opened-together-share-attributes.md)
- [Dividing by a masked array with nothing masked gives infinities](bugs/dividing-by-a-masked-array-with-nothing-masked-gives-infinities.md).
- [Our distributions were not SciPy's](bugs/distributions-were-not-scipys.md)
- [Collectives that are swapped within a loop go unnoticed](bugs/collectives-swapped-in-a-loop.md)
- [New values got a coordinate that xarray had cached](bugs/cached-label-on-new-values.md)
- [An appended noon is not stored as another day](bugs/an-appended-noon-is-not-stored-as-another-day.md)
- [A Zarr filter wrapped what it could not hold](bugs/zarr-filter-wraps.md)
- [A gap in packed singles was read as a number](bugs/fill-value-rounded-by-singles.md)
- [Terms were added before they were promoted](bugs/added-before-promotion.md)
- [A product with a masked array does not mask later steps](bugs/product-with-a-masked-array-is-plain.md).
- [A long double scalar is rounded as it enters a numpy array](bugs/a-long-double-scalar-is-rounded-as-it-enters-a-numpy-array.md)
- [With flox, `all` of an empty group was false](bugs/truth-of-empty-groups.md)
- [A mask whose true bytes are 255 was miscounted](bugs/true-bytes-of-255.md)
- [Only integer types, and only our own variables, were checked as they were stored](bugs/stored-types-unchecked.md)
- [Integers were written over flags, or over another enumeration](bugs/integers-that-stand-for-names.md)
- [A store in memory that was replaced gave new values the old dates](bugs/memory-store-replaced-before-chunking.md)
- [A Dask array that met one of ours was computed with no checks](bugs/dask-operand-went-unchecked.md)
- [`sk.open_netcdf("link/../a.nc")` read another file](bugs/netcdf-path-through-a-link.md)
- [`NetCDF4DataStore.open("link/../a.nc")` gives the values of another file](bugs/netcdf-store-through-a-link.md)
- [Daily files that were opened in chunks of a day became one chunk](bugs/asked-chunks-dropped-for-small-files.md)
- [A dry run plans some NetCDF variables otherwise than they are written](bugs/dry-run-of-an-old-netcdf-variable.md)
- [Filters, signs, bounds and saves that the checks of writes missed](bugs/gaps-in-the-checks-of-writes.md)
- [A cleanup that catches its own error during a cancellation can keep a fallback](bugs/fallback-kept-by-a-cleanup.md). **A limit.**
- [A trial's first imports still gave wrong dtypes, and kept made-up data](bugs/gaps-in-first-imports.md)
- [The guard on exits skipped other libraries' handlers, and stopped the script's own exit](bugs/exit-guard-overreached.md). **Partly fixed.**
- [An import that only made-up data led to changed a module's constant](bugs/made-up-data-led-to-an-import.md)
- [A first import that only loads something is refused](bugs/first-import-that-loads-is-refused.md). **Open.**
- [A method of Arrow's cannot be sent after a dry run](bugs/arrows-method-cannot-be-sent.md)
- [An Icechunk store that could be written could not be read](bugs/writable-icechunk-store-unread.md)
- [Periods and groups became one chunk](bugs/groups-became-one-chunk.md)
- [Doubles were rounded to the singles that were stated for Dask's sake](bugs/doubles-rounded-to-stated-singles.md)
- [Differences, `sk.to_zarr`'s filters and Dask's `store` wrapped values](bugs/filters-and-assignments-wrap.md)
- [One variable was written with another's enumeration](bugs/dtype-metadata-in-caches.md)
- [SciPy calls that had worked by reading were refused, or wrong](bugs/scipy-calls-that-had-worked.md)
- [A missing mount went unnoticed under another name for the store](bugs/missing-mount-under-another-name.md)
- [Databases, maps, threads' files, and files that come or go were not watched](bugs/files-that-were-not-watched.md)
- [A file that another program reads, or that C code reads only once](bugs/files-out-of-sight.md)
- [Minimum, maximum and rank filters near land depended on the mesh](bugs/extremes-near-land.md)
- [Akima's slopes depend on which lines share a block](bugs/akima-depends-on-other-lines.md)
- [With xarray 2026.12, a replaced NetCDF file was unpacked by the old one's attributes](bugs/shared-handle-of-a-replaced-file.md)
- [Damage to a diagonal as it was spilled went unnoticed](bugs/diagonal-spilled-unchecked.md)
- [A dry run calls an impossible job free](bugs/dry-run-calls-a-job-free.md)
- [A dry run leaves out what is printed, or written to NetCDF](bugs/dry-run-omits-printed-results.md)
- [A first save under an empty mount point is hidden by the mount](bugs/first-save-under-a-mount-point.md)
- [A folder store on NFS believed its client's caches](bugs/folder-store-stale-on-nfs.md)
- [A file that a function opens in C changes between two reads that share no element](bugs/functions-file-between-reads.md)
- [A change to a listed package's insides that touches no audited block](bugs/insides-of-a-listed-package.md). **A limit.**
- [An old folder that is renamed into place can pass for the one that xarray opened](bugs/old-folder-renamed-into-place.md)
- [What xarray read before any mesh opened is only partly checked](bugs/opened-before-any-mesh.md)
- [SciPy ignores `nan_policy` on our arrays](bugs/scipy-ignores-nan-policy.md)
- [A group in S3 went on listing a member's old metadata](bugs/stale-parent-in-s3.md)
- [A foreign ufunc kept the settings of its first call](bugs/ufunc-kept-its-first-settings.md)
- [An HDF5 virtual dataset whose source had gone read as the fill value](bugs/virtual-source-reads-as-fill.md)
- [Machines that remember nothing say that nothing is saved, while the old ones are off](bugs/blank-cluster-says-nothing-is-saved.md)
- [A worker's copy of a package's state loses its ties to other state](bugs/copied-state-loses-its-ties.md)
- [A Dask array that is moved to the mesh is read with no check](bugs/dask-array-read-unchecked.md)
- [An element of a function's result changes from one read to the next](bugs/element-read-twice.md)
- [A grouped `any` of NaN differs from flox's](bugs/grouped-any-of-gaps.md)
- [`is` on a string is true in the script and false on a worker](bugs/is-on-a-copied-value.md)
- [A named tuple that is replaced in a package did not reach the workers](bugs/named-tuple-not-sent.md)
- [An array that is changed in place after Numba froze it](bugs/numba-array-changed-in-place.md)
- [Options that are set in an installed package do not reach the workers](bugs/options-set-at-import.md)
- [A worker that loads a package's own file undoes the script's option](bugs/packaged-file-undoes-an-option.md)
- [A package's constant that is replaced after Numba froze it](bugs/packages-numba-constant.md)
- [pandas misses gaps in a column made of our scalars](bugs/pandas-misses-gaps-among-scalars.md)
- [A script that only unpickled an array had none of our wrappers](bugs/unpickled-array-had-no-wrappers.md)
- [A package's list of objects keeps its old order on the workers](bugs/reordered-list-not-sent.md)
- [A file that was replaced while it was being opened gave new values with the old scale](bugs/replaced-while-opening.md)
- [A dataset's scalars were read later, with no check](bugs/scalars-read-unchecked.md)
- [A web server's file is known only by what the server says of it](bugs/server-tells-no-version.md)
- [Spill that is damaged while it is written or read gives wrong numbers](bugs/spill-damaged-meanwhile.md)
- [A store's URL was taken for a folder under the current one](bugs/url-taken-for-a-folder.md)
- [A machine with another commit of Skerry joins the mesh](bugs/another-commit.md)
- [An argument from another mesh swaps answers with a thread](bugs/argument-on-another-mesh.md)
- [`np.array_equal` of two large DataArrays was False](bugs/array-equal-swallowed-a-refusal.md)
- [A script gives other bits inside a Slurm job than on the login node](bugs/bits-in-a-slurm-job.md)
- [Bits depend on the collector, the mesh or fusion](bugs/bits-that-varied.md)
- [A function that changes an argument spoils later blocks](bugs/blocks-share-their-arguments.md)
- [Ctrl-C left a package half imported on the workers](bugs/cancel-left-half-a-package.md)
- [A chunk that is missing for a moment reads as the fill value](bugs/chunk-away-for-a-moment.md)
- [A colleague was told that nothing is saved, when the store had lost its records](bugs/colleague-told-nothing-is-saved.md)
- [A file that was copied over as it was opened kept its old units, names and dates](bugs/copied-over-while-opening.md)
- [A copied store shows its old version to other programs for ever](bugs/copied-store-links.md)
- [After a killed overwrite, the "whole replacement" reads as blanks](bugs/cut-off-swap-leaves-a-draft-that-reads-as-blanks.md)
- [Totals that are damaged in spill while they are being taken are wrong, with no error](bugs/damaged-totals-go-unnoticed.md)
- [A link that is set back is read with the other file's scale](bugs/description-kept-under-another-stamp.md)
- [A disk that missed the end of a change of roster answered loads with an old version](bugs/disk-missed-the-end-of-a-change.md)
- [A function that called `sk.moveaxis` on a worker's block started a mesh there, and later was refused](bugs/each-worker-starts-a-mesh-for-a-block.md)
- [A function sees another environment than the script's](bugs/environment.md)
- [Matplotlib's epoch did not reach the workers](bugs/epoch-not-sent.md)
- [`==` with one of Dask's arrays was False everywhere](bugs/equality-with-dask-is-false.md)
- [xarray's `equals` said False for an array whose function had raised](bugs/equals-swallowed-an-error.md)
- [A `try` does not see an error in the data, and a scalar wraps when it is stored](bugs/errors-that-never-came.md)
- [A view's flags can be wrong just after its base has been deleted](bugs/flags-of-a-lone-view.md)
- [A script that prints its results succeeds after its mesh has failed](bugs/formatting-hid-a-failure.md)
- [fsspec's caches still give old chunks if they are reached in another way](bugs/fsspecs-caches-reached-otherwise.md)
- [A function gets other chunks than those asked for](bugs/function-gets-other-chunks.md)
- [A loop over a set adds one machine's salinity to another's temperature](bugs/hash-seed.md)
- [A folder appended to the import path hides an installed package](bugs/import-path-order.md)
- [Fits and factorisations are less accurate than NumPy's](bugs/inaccurate-fits.md)
- [A file that ends with strings kept its old names if it was replaced as it was opened](bugs/last-variable-of-strings.md)
- [A rank that swaps two like collectives gets a wrong answer](bugs/like-collectives-swapped.md)
- [Every worker repeats what a module does as it is imported](bugs/lines-before-an-option-run-again.md)
- [`<store>/<name>` led to an older version](bugs/link-to-an-old-version.md)
- [`map_blocks` drops what its function does to coordinates](bugs/map-blocks-coordinates.md)
- [`iloc` took a mask for the positions 0 and 1](bugs/mask-taken-for-positions.md)
- [A vectorised function's masked result becomes zero](bugs/masked-result-becomes-zero.md)
- [Dates in nanoseconds equal none of pandas's](bugs/nanoseconds-differ-from-pandas.md)
- [A worker took a package's files for open, and added up none of them](bugs/note-shown-before-opening.md)
- [A Numba function uses stale settings](bugs/numba-settings.md)
- [NumPy dropped or replaced what the read of a scalar raised](bugs/numpy-drops-a-scalars-error.md)
- [New values are given the old coordinates of a cache](bugs/old-coordinates-from-a-cache.md)
- [`save_mfdataset` writes wrong values if it names one NetCDF 3 file twice](bugs/one-netcdf-3-file-named-twice.md)
- [Setting a package's option changed its default on workers](bugs/option-changed-its-default.md)
- [A package's option fell back to its default if its setter made a lock](bugs/option-taken-for-a-note.md)
- [pandas does not replace a single time of ours](bugs/pandas-does-not-replace-a-time.md)
- [pandas's `isin` missed most members of an array](bugs/pandas-isin-misses-members.md)
- [Dask's `full_like` of one of our scalars gave functions](bugs/dask-filled-an-array-with-functions.md)
- [`pd.isna` missed a gap in a list of our scalars](bugs/isna-missed-a-gap-in-a-list.md)
- [Threads that both read and write h5py's datasets with our arrays can deadlock](bugs/h5pys-lock-and-ours.md)
- [pandas misreads a list of our scalars](bugs/pandas-misreads-a-list-of-scalars.md)
- [An error that would pass was taken for a lost copy](bugs/passing-error-taken-for-a-lost-copy.md)
- [A patch to NumPy, xarray or pandas does not reach the workers](bugs/patches-are-lost.md)
- [Arrays, dtypes and weak sets were not the same on a worker](bugs/pickle-changes-held-objects.md)
- [A Pint unit had another meaning on the workers](bugs/pint-units-changed-meaning.md)
- [A product of matrices that spills could have blocks of zeros](bugs/product-on-disk-lost-blocks.md)
- [A product with a zero in it is NaN](bugs/product-overflows-in-a-branch.md)
- [`np.power.reduce` along the first axis was wrong](bugs/reduce-met-numpys-bug.md)
- [`region="auto"` put its values under the wrong dates](bugs/region-found-in-a-replaced-store.md)
- [A write to a region goes on into a store that has replaced its own](bugs/region-write-into-a-replaced-store.md)
- [Every run's folder gives the first run's data](bugs/relative-paths.md)
- [`skerry store repair` set a link back to a replaced version](bugs/repair-set-a-link-back.md)
- [Every worker draws the same random numbers](bugs/repeated-draws.md)
- [A variable that had just been replaced was missing from its dataset](bugs/replaced-member-left-its-groups-list.md)
- [One persisted array has a different value on each worker](bugs/replicas-of-a-function.md)
- [The first and last rows were swapped on a long mesh axis](bugs/rows-swapped-on-a-long-axis.md)
- [SciPy's engine writes a scalar over the second record](bugs/scipy-writes-a-scalar-over-a-record.md)
- [An array that was read has other values after a second recovery](bugs/second-recovery-changed-an-array.md)
- [A write to a selection changes the data set](bugs/selection-changes-its-source.md)
- [Workers skip a set-up that only the script has done](bugs/set-up-on-first-use.md)
- [A NetCDF variable that ends before its unlimited dimension is scrambled](bugs/short-variable-is-scrambled.md)
- [A single date equalled none of pandas's](bugs/single-time-differs-from-pandas.md)
- [Small differences from NumPy and xarray](bugs/small-differences.md)
- [Sparse weights for each depth give NaN everywhere](bugs/sparse-weights-made-dense.md)
- [`x = sin(x)` on damaged spill gives NaN](bugs/spill-damaged-beneath-a-buffer.md)
- [The spread of a large group of singles is wrong near zero](bugs/spread-by-group.md)
- [A file that was replaced after opening is decoded with the old scale](bugs/stale-description.md)
- [A function runs with other code or settings than the script has](bugs/stale-settings.md)
- [A zip file that fsspec opens can be replaced unnoticed](bugs/stamp-of-a-size-alone.md)
- [A file on an FTP server that was rewritten within a second kept its version](bugs/ftp-counts-whole-seconds.md)
- [A file's version came from the listing that FTP's client had kept](bugs/ftp-keeps-its-listings.md). **Partly fixed.**
- [A function forgets what the script's caches, contexts and registries hold](bugs/state-left-behind.md)
- [A dying or cancelled worker gives a row of NaN](bugs/stopping-could-be-caught.md)
- [Workers ignored the script's `tempfile.tempdir`](bugs/tempdir-is-not-sent.md)
- [A timestamp's time zone is dropped in a comparison](bugs/time-zone-dropped.md)
- [A file's dates wrapped round, or were cut short](bugs/times-cast-unsafely.md)
- [A trend through values near the largest float is NaN](bugs/trend-overflows.md)
- [`verify` called saves lost or at risk that were whole](bugs/verify-calls-lost-what-is-not.md)
- [A function's work array and its view are two arrays on a worker](bugs/views-arrive-as-copies.md)
- [A waiting save blanks a damaged record, and a load then says that nothing is saved](bugs/waiting-save-blanks-a-damaged-record.md)
- [Values that were packed for one Zarr store were written into its replacement](bugs/write-packed-for-another-store.md)
- [Workers kept old chunks in a cache that decompresses, and in `blockcache::`](bugs/fsspecs-other-caches.md)
- [With flox, `any` and `all` counted NaN towards `min_count`](bugs/any-and-all-of-gaps.md)
- [Gaps were missed in times of the other byte order](bugs/gaps-in-swapped-times.md)
- [A rerun missed a change to a file that its function had made](bugs/rerun-missed-a-functions-cache.md)
- [A rerun gave a function a later version of its file](bugs/rerun-read-a-later-file.md)
- [`hfft` and `irfft` of empty lines gave leftover memory](bugs/transform-of-empty-lines.md)

### Security

- [A local mesh under MPI listens on every interface](bugs/local-mpi-listens-everywhere.md)
- [Reader goes on fetching a version that is no longer shared](bugs/reader-goes-on-fetching-a-version-that-is-no-longer-shared.md)
- [A function that held `environ` took every credential along](bugs/environ-sent-by-value.md)
- [One person's huge records slow repair for everybody](bugs/huge-records-slow-repair.md)
- [A stranger could fail a mesh, or stop the store, with junk sent once](bugs/endless-handshake.md)
- [A file that a colleague left in the current folder ran as me](bugs/imports-from-current-folder.md)
- [Idle connections locked the live page](bugs/live-page-locked.md)
- [Text in a Slurm job's log could send my arrays to another person's workers](bugs/log-poses-as-pilot.md)
- [One person's long request stopped the store for everybody](bugs/long-call-passes-for-stuck.md)
- [One person's made-up metadata ended the store's listing, or forged lines in it](bugs/made-up-metadata.md)
- [One person's strange record broke everybody's listing and repair](bugs/made-up-records.md)
- [A NetCDF write opened private files to colleagues](bugs/netcdf-draft-is-open-to-others.md)
- [A colleague who is quick can still lead two kinds of NetCDF write to another of my files](bugs/netcdf-opened-by-name.md)
- [Another member of a Ray cluster could run code in my own account](bugs/pickles-from-the-cluster.md)
- [A planted Zarr group learns a private store's attributes](bugs/planted-group-reads-private-attributes.md)
- [A Zarr group that a colleague left above my store read its attributes, or stopped my writes](bugs/planted-group.md)
- [A save that was committing undid `sk.share`](bugs/save-undoes-sharing.md)
- [A store's folder that someone else made first counted as shared](bugs/store-folder-made-by-another.md)
- [Others could read or delete saves that were closed to them](bugs/store-more-open-than-made.md)
- [The umask 027 let a member of any of one's groups read one's saves](bugs/umask-027-let-in-any-group.md)
- [With both systemd units, every analyst could read everybody's saves](bugs/units-share-a-secret.md)
- [An upgrade gave a save back to a reader who had been shut out](bugs/upgrade-undid-a-revocation.md)
- [Workers ran a colleague's file that the script never would](bugs/workers-import-a-colleagues-file.md)

### Hangs

- [A cancelled worker went on lowering a huge stage](bugs/lowering-outlasts-a-cancellation.md)
- [A save took minutes to fail if every server kept hanging up](bugs/dropped-calls-add-up.md)
- [Saves wait while an empty disk is given its records](bugs/refill-holds-up-saves.md)
- [A busy web server's `Retry-After` outlasts our limit](bugs/retry-after-outlasts-our-limit.md)
- [xarray's opening of a Zarr store waits for a silent web server](bugs/xarray-waits-for-a-silent-zarr-server.md)
- [Opening a `file://` or `disks://` store waited on a hung mount](bugs/opening-a-store-on-a-hung-mount.md)
- [A mesh queued on an idle cluster after the head's clock went back](bugs/queue-stood-still-after-a-clock-went-back.md)
- [A cancel left a context manager's lock held](bugs/cancel-left-a-lock-held.md).
- [A trial's program outlasted a dead worker](bugs/trials-copy-outlasted-a-dead-worker.md)
- [Tracing a function that starts a program left a process behind](bugs/trace-left-a-process.md)
- [One slow or switched-off voter held up every save](bugs/slow-voter-held-every-save.md)
- [A remote or silent file could hold a script, or end its mesh](bugs/remote-file-holds-the-script.md)
- [Meshes that fitted did not start, or got less than they asked for](bugs/meshes-on-unequal-machines.md). **Partly fixed.**
- [A recovery never ended once a log had given way to spill](bugs/feed-from-an-emptied-log.md)
- [`eigsh` with a shift took minutes, and failed](bugs/eigsh-with-a-shift-hung.md)
- [The audit doubled a slow function's time, and a job under a time limit never ended](bugs/audit-doubles-a-slow-block.md)
- [A dead worker goes unreported while the driver plans or opens a file](bugs/driver-did-not-watch-while-busy.md). **Partly fixed.**
- [`skerry run` waited for a task that kept submitting itself](bugs/run-waited-for-a-poller.md)
- [A write to a store or a file system that had stopped answering was late to raise, or never did](bugs/write-to-a-silent-store.md)
- [Opening remote NetCDF hung if fsspec's thread collected garbage of h5py's](bugs/collector-waits-for-h5py.md)
- [A function is called hundreds of times on each chunk, and the job seems to hang](bugs/function-called-for-every-tile.md).
- [`cancel()` does not end a queue, nor `close()` a replay](bugs/cancel-and-close-missed-a-recovery.md)
- [The end of the `with` block holds up the error](bugs/closing-held-up-the-error.md)
- [Damage to spill during a median, a sort of zeros or `repeat` ended a worker, or hung it](bugs/damaged-spill-steers-a-step.md)
- [A NetCDF write with Dask's variables hung under a `Client`](bugs/dasks-threads-cross-their-locks.md)
- [A delayed NetCDF write hung for ever under a Dask `Client`](bugs/delayed-write-deadlocks-a-client.md)
- [Disks that copied from one another hung the store](bugs/disks-deadlock.md)
- [A forked child could hang on a lock that another thread had held](bugs/fork-inherits-a-held-lock.md)
- [A function that holds a large table hangs the driver](bugs/large-table-hung-the-driver.md)
- [A one-way cut went unreported for as long as the other worker computed](bugs/probe-dropped-by-its-listener.md)
- [A second order to start was obeyed](bugs/second-start.md)
- [Ctrl-C during `to_netcdf` on a busy machine hangs the script](bugs/signal-leaves-netcdf-lock-held.md)
- [Ctrl-C or a handler's `close()` hangs a later call](bugs/signals-left-locks-held.md)
- [A save noticed no dead worker while DNS was silent](bugs/silent-dns-hides-a-dead-worker.md)
- [A worker that dumps core, or sticks while idle, counts as alive](bugs/stuck-worker-looked-alive.md)
- [`svd` or `pinv` of a matrix with an infinity never ends](bugs/svd-of-an-infinity.md)
- [Under `uv run`, a mesh on Ray never started, and its holder read the whole machine](bugs/uv-run-uploads-the-root.md)
- [`skerry store verify` never ended beside a job that saved often](bugs/verify-never-ended.md)
- [A large mesh took 41 to 52 s to hear that its store was silent](bugs/waits-for-disks-add-up.md)
- [A write that waits for another writer does not tell of a dead worker](bugs/write-waits-past-a-dead-worker.md)
- [A loss was not told of until its successor had started](bugs/loss-told-late.md)
- [A write through a reshape of one element never ended](bugs/write-through-one-element.md)

### Crashes

- [`compute()` could get a container killed](bugs/compute-overfilled-a-container.md)
- [A mesh cancelled the job that had been given its number](bugs/slurm-number-given-again.md)
- [`lsqr` and `lsmr` raised with SciPy 1.18](bugs/operator-lacked-ndim.md)
- [A NetCDF 3 file that was rewritten as it was read ended the mesh](bugs/mapped-file-ends-a-worker.md)
- [Damage to spill during a sort fails the whole mesh](bugs/damage-to-spill-during-a-sort-fails-the-whole-mesh.md).
- [Ctrl c in a traced function fails the mesh later](bugs/ctrl-c-in-a-traced-function-fails-the-mesh-later.md)
- [Audit of a function that exits ends the script](bugs/audit-of-a-function-that-exits-ends-the-script.md). **Partly fixed.**
- [A mesh that had failed to open stopped every explanation](bugs/half-made-mesh-stops-explain.md)
- [No mesh started on conda-forge's Python](bugs/conda-forges-python.md)
- [A load could fail on a file system with large blocks](bugs/streams-switch-a-shared-file.md)
- [An old store that lost its rosters during its first repair could not be salvaged](bugs/salvage-of-a-half-labelled-store.md)
- [A stencil fails on a worker that may start no more threads](bugs/halo-without-a-thread.md)
- [A damaged NetCDF file ends the mesh](bugs/netcdf-index-crash.md). **Partly fixed.**
- [A full disk during `to_netcdf` ends the script](bugs/full-disk-crashes-a-netcdf-write.md)
- [pandas refuses one of our scalars beside a column that was made of them](bugs/pandas-refuses-a-scalar.md)
- [A script that had used an object store could abort as it ended](bugs/abort-at-exit-after-s3.md)
- [Our batch script ended a sound job after two minutes](bugs/batch-script-ends-a-sound-job.md)
- [A reset of the driver's link to the head ended its workers](bugs/reset-at-the-head-ended-a-mesh.md)
- [A second read is refused because a cache has grown](bugs/cache-taken-for-a-change.md)
- [A cancellation after `local_map` makes the next save end the mesh](bugs/cancel-after-local-map.md)
- [Ctrl-C in a finaliser or at xarray's lock left a worker unfit](bugs/cancel-cut-short-a-tidying.md)
- [On Python 3.14, Ctrl-C could leave a lock held](bugs/ctrl-c-kept-a-lock-on-python-3-14.md)
- [On Python 3.14, a second signal could still leave a lock held](bugs/second-signal-kept-a-lock-on-python-3-14.md)
- [A worker's check of versions passed for the function's own reading](bugs/metadata-passed-for-an-input.md)
- [Checkpoints of `resume=` can fill a small store](bugs/checkpoints-fill-a-small-store.md). **Open.**
- [A slow function that lacks its `setup=` is wrong in silence](bugs/slow-block-is-not-audited.md)
- [On Python 3.14, a `partialmethod` could not be sent](bugs/partialmethod-on-python-3-14.md)
- [The newest fsspec waited four times for a silent server](bugs/fsspec-retried-a-silent-server.md)
- [An empty `versions` under a mount point passed for a new drive](bugs/old-remedy-under-a-mount-point.md)
- [A disk of a backup that was only checked stops the store](bugs/disk-of-a-checked-backup-is-refused.md). **Open.**
- [Listing the threads' frames could deadlock the script](bugs/listing-frames-deadlocked-python.md)
- [A replay left the checkpoints that it had superseded](bugs/replay-left-old-checkpoints.md)
- [A second cancellation hid that the first had been swallowed](bugs/second-cancellation-hid-the-first.md)
- [Ctrl-C could leave a function's finder of modules on a worker, or a lock held](bugs/cancel-left-a-snapshot-in-place.md)
- [The check of a moved Dask array takes memory for a whole dimension](bugs/check-lists-a-whole-dimension.md)
- [An index that is damaged in spill while it is being used fails the whole mesh](bugs/damaged-index-fails-the-mesh.md)
- [Delayed writes of several NetCDF files crashed the script](bugs/delayed-netcdf-writes-crash.md)
- [Writes that had worked failed once they went through drafts](bugs/drafts-refused-sound-writes.md)
- [An empty piece under a stencil ended the mesh](bugs/empty-piece-under-a-stencil.md)
- [`sk.compat.enable()` fails if Dask has been imported and xarray has not](bugs/enable-after-dask-alone.md)
- [A full temporary folder ended a node, and its disk's server with it](bugs/full-temporary-folder-ends-a-node.md)
- [A function's `np.seterr` or `MemoryError` ends the mesh](bugs/function-ends-the-mesh.md)
- [A function with two results ends the mesh](bugs/function-with-two-results.md)
- [A group-by of all dimensions took four times the array on the driver](bugs/group-by-spreads-labels-on-the-driver.md)
- [A head that woke alone ended the meshes of the cluster that had replaced it](bugs/head-wakes-alone.md)
- [Applying a function opened a closed NetCDF file again, and left it open](bugs/held-dataset-left-open.md)
- [The last task of a job array could not open a mesh](bugs/last-task-of-a-job-array.md)
- [A long collective in `local_map` is taken for a stuck mesh](bugs/long-collective-was-a-false-alarm.md)
- [`to_netcdf` failed if the script's working folder had been deleted](bugs/netcdf-from-a-deleted-folder.md)
- [`to_netcdf` from several threads crashes the script](bugs/netcdf-writes-from-threads.md)
- [A NetCDF 3 file that is given as an object cannot be read](bugs/netcdf3-file-object.md)
- [A NumPy string as a name or a key failed the commit](bugs/numpy-strings-as-names.md)
- [A very large save could fail on the limits that `disks://` sets for one person](bugs/one-persons-limits-fail-a-large-save.md)
- [pandas's `case_when` raised once a mesh had opened](bugs/pandas-case-when-raises.md)
- [A mesh could not queue on Ray beside a placement group that has no cores](bugs/ray-group-with-no-cores.md)
- [A mesh never gives way again after one refusal](bugs/refusal-ended-the-meshs-thread.md)
- [`to_zarr` of an array and a scalar from one file raises `IndexError`](bugs/scalar-beside-an-array.md)
- [The search for open files kept every object alive, and grew with each explanation](bugs/search-for-open-files-kept-objects.md)
- [Work on a sound spill disk fails, or passes the limit](bugs/shield-failed-sound-work.md)
- [Before Linux 6.15, a cut that heals in time can still end a job](bugs/short-cut-on-an-older-kernel.md)
- [A short suspension of a Slurm job ends the mesh](bugs/short-suspension-ended-the-job.md)
- [A signal's handler ends the mesh, or Ctrl-C is lost](bugs/signal-taken-for-a-fault.md)
- [A slow link is taken for a mesh that is stuck](bugs/slow-link-was-a-false-alarm.md)
- [A stand-in disk's server vanished, and the save failed](bugs/stand-in-server-vanished.md)
- [Stores with unusual rights, which used to work, were refused](bugs/store-refused-unusual-rights.md)
- [A script that is suspended in a request to S3 is told that the store has stopped answering](bugs/suspended-driver-blames-the-bucket.md)
- [A template of h5netcdf's is refused once netCDF4 has written the same units in it](bugs/template-units-as-characters.md)
- [A difference of a long series took sixteen shards](bugs/tiles-of-one-element.md)
- [A drive that was no longer mounted stopped the other drives of its machine](bugs/unmounted-drive-stops-its-disk.md)
- [A Dask array cannot be moved to the mesh if a file that it does not read has been replaced](bugs/unread-file-stops-a-move.md)
- [A job whose output goes to a pager loses a worker](bugs/unread-output-ends-the-mesh.md)
- [A histogram with no bins raised, once its loop was compiled](bugs/histogram-with-no-bins.md)
- [A throttled worker is taken for a stopped one](bugs/throttled-worker-passed-for-stopped.md)

### Other broken promises

- [A replay that asks for an absent file beside a lost worker's is refused](bugs/absent-file-beside-a-lost-workers.md)
- [A log that kept its records kept arrays too](bugs/log-records-kept-arrays.md)
- [With half a shard, the main job spilled its input and computed its forecast five times](bugs/turn-cut-in-the-wrong-place.md)
- [Each round of a halo decoded a file again, and a dry run did not count it](bugs/halo-rounds-decode-again.md)
- [A worker's own writes passed for its function's](bugs/workers-writes-passed-for-a-functions.md)
- [A restored disk took one that had been replaced since for a copy's](bugs/restored-disk-accused-a-new-one.md)
- [A mesh that opened read a bucket's records one at a time](bugs/opening-read-a-bucket-one-name-at-a-time.md)
- [A mesh that opened before its drive was mounted never looked at the store](bugs/mesh-before-its-mount-never-looked-again.md)
- [What a lost worker's blocks wrote has their replay refused](bugs/lost-workers-files-refuse-the-replay.md)
- [Beginning a store raced with its change into stand-in disks](bugs/beginning-raced-with-stand-in-disks.md)
- [A pin that was copied failed a backup's check](bugs/copied-pin-failed-a-backups-check.md)
- [A function's result that was kept unasked crowds out later work](bugs/kept-result-crowds-out-later-work.md). **Open.**
- [What was computed from a NumPy array, and kept unasked, crowds out later work](bugs/kept-upload-crowds-out-later-work.md). **Open.**
- [`verify` passes a voter that has lost its manifests](bugs/verify-passes-missing-manifests.md). **Open.**
- [A gather can spill more than a dry run's upper bound](bugs/gather-spills-more-than-predicted.md). **Open.**
- [After a cancellation, disks that are only away pass for a lost array](bugs/absent-disks-after-a-cancellation.md). **Open.**
- [Stale pins on two disks pass for a reader](bugs/stale-pins-pass-for-a-reader.md). **Open.**
- [A function that writes its scratch file on a thread is refused](bugs/scratch-written-on-a-thread-is-refused.md)
- [A folder that was declared new was taken for a copy](bugs/new-drive-taken-for-a-copy.md)
- [A Slurm mesh missed its time limit after the clock went back](bugs/time-limit-missed-after-a-clock-went-back.md)
- [A packed chunk of a template cannot be filled in parts](bugs/packed-chunk-cannot-be-filled-in-parts.md). **Open.**
- [`save_mfdataset` of very many files runs out of descriptors](bugs/many-files-saved-at-once.md). **Open.**
- [A write to Icechunk 2 at a relative path failed after a change of folder](bugs/icechunk-at-a-relative-path.md)
- [An append failed the readers of variables that lack its dimension](bugs/append-failed-readers-of-cell-areas.md). **Partly fixed.**
- [A module that a function is the first to import can be refused needlessly](bugs/first-import-refused-needlessly.md)
- [A restart can leave a third copy of files that went round a slow disk](bugs/spare-copies-of-a-slow-disks-files.md). **Open.**
- [A disk that had only been moved was taken for a copy's](bugs/moved-disk-taken-for-a-copys.md)
- [A load with no pin filled the spill disk](bugs/unpinned-load-filled-the-spill-disk.md)
- [`skerry explain` misses a thread that is not joined](bugs/explain-misses-an-unjoined-thread.md). **Partly fixed.**
- [A collective's documented options could not be given by position](bugs/collectives-options-by-position.md)
- [The folder of `skerry up` cannot be opened by itself](bugs/folder-of-up-cannot-be-opened.md). **Open.**
- [A disk that takes no write for good keeps its vote](bugs/frozen-disk-keeps-its-vote.md)
- [A mesh under MPI could not recover in a removed folder](bugs/mpiexec-in-a-removed-folder.md)
- [New records used up the room that `rm` needs](bugs/new-records-used-up-the-ballast.md)
- [A disk from before a move stops the store, outside its newest folder](bugs/old-disk-beside-a-moved-store.md). **Open.**
- [A save went to disks that few servers listed](bugs/save-went-to-unlisted-disks.md)
- [An all-to-all of small shards moves 1.9 times the array](bugs/forwarding-moves-bytes-twice.md). **Open.**
- [An emptied disk's refill waited for another machine's restart](bugs/refill-waited-for-a-restart.md)
- [One slow disk made a save and a repair change the roster in turns](bugs/slow-disk-changed-the-roster-for-ever.md)
- [`skerry up` took another's cluster for its own](bugs/up-took-anothers-cluster-for-its-own.md)
- [Two of xclim's functions were refused](bugs/xclims-functions-were-refused.md).
- [Workers lacked the script's keys, and its right to write a draft](bugs/workers-lack-the-scripts-rights.md)
- [A named Slurm job outlived its driver](bugs/named-job-outlives-its-driver.md)
- [Arrow's CSV and ORC writers overwrote older files in a dry run's block](bugs/arrows-other-writers-in-a-dry-run.md)
- [A mesh waited too long, gave up too soon, or left things behind](bugs/waits-and-leavings-of-a-mesh.md)
- [Undecoded counts keep their fill value](bugs/undecoded-counts-keep-their-fill-value.md)
- [A percent sign in a Zarr URL led to another store](bugs/percent-sign-in-a-zarr-url.md)
- [Dask's positional arguments were taken in NumPy's order](bugs/dasks-positional-arguments.md)
- [`recover()` went on refusing for an array that had been deleted](bugs/recover-refused-for-a-deleted-parent.md)
- [Everyone restarted soon after a save, and no reason was logged](bugs/no-successor-and-no-reason.md)
- [A successor began from a save that another mesh had replaced](bugs/epoch-began-at-a-save-that-had-gone.md)
- [One array of long doubles failed every checkpoint of `resume=`](bugs/long-doubles-failed-every-checkpoint.md)
- [A function was blamed for damage to the blocks of its audit](bugs/function-blamed-for-a-damaged-block.md)
- [A variable that was added during an append left two lengths of time](bugs/variable-added-during-an-append.md)
- [The distinct rows of a wide table took minutes](bugs/unique-of-wide-rows.md).
- [Two threads cannot copy between meshes in opposite directions](bugs/two-threads-cannot-copy-between-meshes-in-opposite-directions.md).
- [More memory can refuse a program that loads an array](bugs/unasked-array-is-not-given-up.md).
- [Two drivers held one name, and a checkpoint went too soon](bugs/two-drivers-hold-one-name.md).
- [Successors failed once a restart had replayed a function](bugs/successor-after-a-replay.md).
- [Successors failed after a dropped result of SciPy's](bugs/successor-after-our-own-function.md).
- [A successor failed at another rank's error in the data](bugs/successor-took-hearsay-for-a-fault.md).
- [A successor could not begin from a saved array that was spilled](bugs/successor-from-a-spilled-save.md).
- [`pd.array` and `case_when` took our arrays for lists](bugs/two-more-entrances-to-pandas.md).
- [Transform along the split axis holds two shards](bugs/transform-along-the-split-axis-holds-two-shards.md).
- [To device does not notice that its mesh has failed](bugs/to-device-does-not-notice-that-its-mesh-has-failed.md).
- [A successor could not begin from a save that had been replaced](bugs/successor-from-a-replaced-save.md)
- [Writes to a streamed array take ever longer](bugs/streamed-writes-take-ever-longer.md).
- [Repair copied what a restarting machine had](bugs/repair-copied-what-a-restarting-machine-had.md)
- [A load that could not pin its version lost it](bugs/unpinned-load-lost-its-version.md)
- [A pin that was let go came back with its disk](bugs/pin-came-back-with-its-disk.md)
- [A file was begun on a drive that had no room for it](bugs/file-begun-on-a-full-drive.md)
- [The store refuses or wastes where it need not](bugs/store-refuses-what-it-could-do.md). **Open.**
- [Step whose audit outlasts its job is tried in job after job](bugs/step-whose-audit-outlasts-its-job-is-tried-in-job-after-job.md).
- [Some ufuncs refuse dtype where and reduceat](bugs/some-ufuncs-refuse-dtype-where-and-reduceat.md).
- [A spectrum's segments passed the memory limit](bugs/segments-passed-the-limit.md).
- [Run closes the mesh under a thread if the script ends with sys exit](bugs/run-closes-the-mesh-under-a-thread-if-the-script-ends-with-sys-exit.md)
- [Repair never came, or could not be made](bugs/repair-that-never-came.md)
- [Recovery restarts the workers for each array of a removed save](bugs/recovery-restarts-the-workers-for-each-array-of-a-removed-save.md).
- [`reduceat` of singles added four shards](bugs/reduceat-widened-its-operand.md).
- [Reading a slice of a formula decodes it again for every tile](bugs/reading-a-slice-of-a-formula-decodes-it-again-for-every-tile.md).
- [Planning in panels hides a dead worker](bugs/planning-in-panels-hides-a-dead-worker.md).
- [Pause within a long deadline times local map out](bugs/pause-within-a-long-deadline-times-local-map-out.md).
- [`power` raised for exponents that `where` left out](bugs/power-ignored-where.md).
- [Arithmetic raised with over 32 dimensions](bugs/over-32-dimensions.md).
- [One lost machine stops all loads while two are being added](bugs/one-lost-machine-stops-all-loads-while-two-are-being-added.md)
- [Two settings of zarr 3.2 were not heeded](bugs/newer-settings-of-zarr.md)
- [Mistake in an edit replaces the checkpoint with an empty one](bugs/mistake-in-an-edit-replaces-the-checkpoint-with-an-empty-one.md).
- [Lineage keeps an audited block of every function](bugs/lineage-keeps-an-audited-block-of-every-function.md).
- [More memory refuses a program that loads a save](bugs/more-memory-refuses-a-program-that-loads-a-save.md).
- [Kept sparse matrices crowd out work that fitted](bugs/kept-sparse-matrices-crowd-out-work-that-fitted.md).
- [A division that skips a masked array's zeros is refused](bugs/division-that-skips-a-masked-arrays-zeros.md).
- [A join of two interleaved views holds more than its plan](bugs/join-of-views-passes-its-plan.md).
- [A snapshot by hard links fails the jobs that are reading](bugs/hard-link-passes-for-a-change.md). **Open.**
- [A function was refused because other files came into the folders above its dataset](bugs/folders-above-a-held-file.md)
- [A case with twenty saves gave no sign for a minute in CI](bugs/case-outlasted-its-minute.md)
- [Ray's head called clouds' metadata services](bugs/head-called-metadata-services.md)
- [A script never ended if its mesh was closed again as Python finalized](bugs/closing-as-python-ends.md)
- [Dask's tasks cannot use the mesh that is waiting for them](bugs/dasks-tasks-use-a-mesh.md)
- [Four kinds of sound file were refused](bugs/sound-files-refused.md)
- [A write to a group that was being replaced in a bucket raised KeyError](bugs/group-opens-before-it-is-listed.md)
- [A formula beside its own transpose passed the limit](bugs/formula-in-one-tile.md).
- [Function that unpacks each day to one scratch file is refused](bugs/function-that-unpacks-each-day-to-one-scratch-file-is-refused.md)
- [Failure of the controllers prolog passes for a cancellation](bugs/failure-of-the-controllers-prolog-passes-for-a-cancellation.md). **Open.**
- [One failed import had every later function refused](bugs/failed-import-refused-functions.md)
- [Explained job loads the old version of what it has just saved](bugs/explained-job-loads-the-old-version-of-what-it-has-just-saved.md)
- [An explained job opens the array that it has replaced](bugs/explained-job-opens-the-old-array.md). **Open.**
- [A dry run skipped reads that end a batch](bugs/dry-run-skipped-small-reads.md)
- [Dry run gives figures as exact that the real run does not have](bugs/dry-run-gives-figures-as-exact-that-the-real-run-does-not-have.md)
- [Driver suspended past its time limit loses its mesh](bugs/driver-suspended-past-its-time-limit-loses-its-mesh.md)
- [Dates cannot be stacked or meet an index of pandas](bugs/dates-cannot-be-stacked-or-meet-an-index-of-pandas.md).
- [Dates can be moved in place by a timedelta index](bugs/dates-can-be-moved-in-place-by-a-timedelta-index.md).
- [A damaged chunk failed reads of sound ones](bugs/damaged-chunk-fails-its-neighbours.md)
- [`skerry run` and `explain` ended well when they had not](bugs/commands-that-said-all-was-well.md)
- [Cancel stops only one of the threads that wait](bugs/cancel-stops-only-one-of-the-threads-that-wait.md).
- [Cancel as a slow machine is replaced loses a finished array](bugs/cancel-as-a-slow-machine-is-replaced-loses-a-finished-array.md).
- [A missing value beyond the stored type forbids no number](bugs/a-missing-value-beyond-the-stored-type-forbids-no-number.md)
- [A product of two matrices added just two shards](bugs/product-at-its-bound.md)
- [A repair that could not give a silent save up doomed it](bugs/half-abandoned-save.md)
- [A file is refused if its appender notes the new step just as it is being opened](bugs/appenders-attribute-refused.md)
- [Ctrl-C does not stop a function that waits in an `__enter__`, or keeps trying an import](bugs/cancel-waits-for-enter-or-import.md). **Open.**
- [A cancelled Slurm job is submitted again if the controller is slow](bugs/cancelled-job-and-slow-controller.md)
- [A worker does not know the units that cf-xarray has taught Pint](bugs/cf-units-not-imported.md)
- [Ctrl-C loses an array that came from a large `asarray`](bugs/ctrl-c-lost-an-asarray.md)
- [A cut during `local_map` is not recovered from](bugs/cut-during-local-map.md)
- [A store is not salvaged if its last roster was being changed](bugs/cut-short-change-stops-a-salvage.md)
- [A pair of disks is refused if one is from between two salvages](bugs/disk-from-between-two-salvages.md)
- [One of a pair cannot load, if the other crashes as they take in a disk that cannot write](bugs/full-newcomer-and-a-crash-stop-loads.md)
- [Reading a huge chunk can pass the limit by one or two chunks](bugs/huge-chunk-copied-more-often.md)
- [xarray's `interp` takes about 200 MiB a worker that no plan counts](bugs/interp-imports-are-not-counted.md).
- [A large chunk is refused under a tiny limit](bugs/large-chunk-under-a-tiny-limit.md). **Open.**
- [Work on spill passes the limit if the pager is late](bugs/late-pager-passes-the-limit.md).
- [An explanation makes a lost roster again](bugs/look-remakes-a-roster.md)
- [A few moves still hold two shards](bugs/moves-that-still-hold-two-shards.md). **Partly fixed.**
- [A package's object takes its connection for open on a worker](bugs/note-of-a-load-is-sent.md)
- [A disk from well before a salvage is taken for another store's](bugs/old-disk-shares-no-stamp.md)
- [`z[...] = x` raises if `x` is exactly one chunk](bugs/one-chunk-assigned-to-zarr.md)
- [A package that notes when it opened is refused](bugs/opening-refused-needlessly.md)
- [An option that is named in capitals is taken for a constant](bugs/option-in-capitals-taken-for-a-constant.md)
- [Two waiting saves lose their order if a later one is saved and removed](bugs/outranked-saves-lose-their-order.md)
- [pandas's warnings can name our wrapper in place of the script](bugs/pandas-warnings-name-our-wrapper.md). **Open.**
- [`persist()` runs a chunked function more than once if its result spills](bugs/persist-runs-a-chunked-function-again.md)
- [Assigning values at points takes memory for every element](bugs/points-take-a-table.md).
- [A product computed a formula of flattened maps many times over](bugs/product-recomputes-flattened-maps.md)
- [A quantity of the script's own registry is refused, though nothing converts it](bugs/quantity-refused-needlessly.md). **Open.**
- [One record on a bad sector took its whole disk out of every listing](bugs/record-on-a-bad-sector.md)
- [A repair clears the last roster, and then takes the store for unmounted](bugs/repair-misses-the-roster-it-cleared.md)
- [A compiled function with a lookup table is refused](bugs/sample-reads-past-a-table.md)
- [A save waits twice for a bucket that fails just after the commit](bugs/save-waits-twice-after-its-commit.md)
- [A load that meets a throttled bucket has no pin for a while](bugs/throttled-load-has-no-pin.md)
- [Ranks that take turns at a line with two collectives are refused](bugs/turns-at-two-collectives.md).
- [A tall QR with many columns passes a tight limit as it spills](bugs/wide-block-passes-the-limit.md).
- [With two meshes open, `fillna` and `where` fail on the one that is not the default](bugs/xarray-scalars-on-the-default-mesh.md).
- [The block of rows that a tall QR works on was in no plan](bugs/block-of-rows-not-counted.md)
- [Both kinds of store could win the race to found one](bugs/both-kinds-won-a-race.md)
- [A file that was given as bytes took four times its size to open](bugs/bytes-taken-for-a-name.md)
- [A package's cache is sent without the deque that lists its entries](bugs/cache-sent-without-its-order.md)
- [A cancelled Slurm job with a slow epilog was submitted again](bugs/cancelled-job-submitted-again.md)
- [A chain of short operations runs into its time limit with nothing checkpointed](bugs/chain-missed-the-time-limit.md)
- [A function cannot open a Zarr store while Skerry is xarray's chunk manager](bugs/chunk-manager-sent-to-workers.md)
- [The process that clears up after a driver lingered beside a dead store](bugs/clean-up-lingers.md)
- [A delayed write under a Dask `Client` kept its arrays until the garbage collector ran](bugs/client-keeps-a-delayed-write.md)
- [A colleague's ordinary link stopped my saves and writes, or hid a variable](bugs/colleagues-links-refused.md)
- [A first folder that was copied to a new drive dropped its further drives without a word](bugs/copied-first-folder-dropped-its-drives.md)
- [A sound disk was given up because 512 workers called it at once](bugs/crowd-gives-up-a-disk.md)
- [One Ctrl-C in a hundred was lost in a loop of NumPy's functions](bugs/ctrl-c-in-numpys-look-up.md)
- [Ctrl-C in xarray's first import of Dask broke every later `to_netcdf`](bugs/ctrl-c-left-half-of-dask.md)
- [Ctrl-C loses a finished array whose file has gone](bugs/ctrl-c-replaced-workers.md)
- [The daily reading of every chunk needed one process to last a day](bugs/daily-reading-never-came.md)
- [A dry run counts nothing for a delayed NetCDF write](bugs/delayed-netcdf-is-not-counted.md)
- [A diagonal stored all of an operand that did not fit](bugs/diagonal-stores-its-operand.md)
- [A dry run counted one pass over a file where a writer made several](bugs/dry-run-missed-a-writers-passes.md)
- [Each checkpoint left a record in the store for ever](bugs/each-checkpoint-left-a-record.md)
- [A save that recovered replaced one that began after it](bugs/earlier-save-wins-after-recovery.md)
- [A removed name's empty folder kept a later save from opening as Zarr](bugs/empty-folder-kept-a-link-out.md)
- [An enormous length in a header raises OverflowError](bugs/enormous-shape.md)
- [An error outlived the elements that had it](bugs/error-outlives-its-elements.md)
- [An error that does not come again stops a recovery](bugs/error-that-did-not-come-again.md)
- [To explain a delayed NetCDF write took its template away](bugs/explaining-undid-a-template.md)
- [A mesh says that it has failed, and then carries on without a recovery](bugs/failed-mesh-carries-on-after-a-cancel.md)
- [A node that failed the site's prolog stopped a mesh that should have recovered](bugs/failed-prolog-taken-for-a-cancellation.md)
- [A save that failed for want of inodes took the one that was put by](bugs/failed-save-took-the-spare-inode.md)
- [A clock that was two minutes fast cleared running saves away](bugs/fast-clock-clears-saves.md)
- [`~` refused a DataArray of booleans whose gaps had been filled](bugs/filled-booleans-cannot-be-inverted.md)
- [A server's pause while it was asked for its list used up the wait for its next](bugs/first-pause-used-up-the-second.md)
- [A store whose founding was cut short was refused, with advice that did not work](bugs/founding-could-not-be-begun-again.md)
- [One full disk that had missed some saves stopped all others](bugs/full-disk-stops-every-save.md)
- [A full spill disk lets workers grow without bound](bugs/full-spill-disk.md)
- [A new HDF5 file whose scale is a half float was taken to have been replaced](bugs/half-float-scale-refused.md)
- [A half-upgraded Ray cluster refused a mesh with an internal error](bugs/half-upgraded-cluster.md)
- [An open mesh never learnt of hosts that were added to `--head`](bugs/heads-added-later.md)
- [A plain redistribution took up to 1.87 shards](bugs/huge-pages-in-a-redistribution.md)
- [A time series of spilled maps passed the limit by hundreds of MiB](bugs/huge-pages-in-spill.md)
- [`interp` copied both of its tables](bugs/interp-copies-its-tables.md)
- [After `.chunk(time=-1)`, `interp` put the whole array on one worker](bugs/interp-gathers-one-chunk.md)
- [A join of files is refused for a chunk of our own choosing](bugs/join-refused-for-its-chunk.md)
- [A NetCDF reader that was killed had a sound file called damaged](bugs/killed-reader-blamed-the-file.md)
- [A recovery late in a job made the next job seem futile](bugs/late-recovery-taken-for-futile.md)
- [An array that was loaded before machines were added never asked them](bugs/load-never-asks-new-machines.md)
- [A job that is saved and run again has other bits](bugs/load-recuts.md)
- [A load waits for a silent disk to time out, if the other copy's disk has just been slow](bugs/load-waits-out-a-silent-disk.md)
- [`verify` passed a save that had lost a `zarr.json`](bugs/lost-zarr-json-unnoticed.md)
- [On hundreds of workers, small shards passed the memory bound](bugs/memory-for-each-link.md)
- [More room could miss the schedule that fits](bugs/more-room-missed-the-lean-schedule.md)
- [A reshape, a sort or a roll held over two shards](bugs/move-read-as-a-view.md)
- [Under MPI, `spill="$TMPDIR"` spilled into memory](bugs/mpi-spills-into-memory.md)
- [The sign of a rolling sum's or a transform's NaN depended on fusion](bugs/nan-signs-by-tile.md)
- [`where` gave NaNs of another sign the second time](bugs/nan-signs-of-where.md)
- [A nested function that uses Dask is refused](bugs/nested-function-that-uses-dask-is-refused.md)
- [Nothing could be removed from a store that had run out of inodes](bugs/no-removal-without-inodes.md)
- [Jobs could neither load nor save while two machines were being added](bugs/old-list-hides-added-disks.md)
- [One missed call ends the start of a machine that is only slow](bugs/one-missed-call-ends-a-slow-start.md)
- [One changed file keeps a whole mesh from recovering](bugs/one-source-costs-every-array.md)
- [An open mesh could not save after machines were added to the store](bugs/open-mesh-misses-added-disks.md)
- [An array that carries an `OSError` keeps the others from recovering](bugs/oserror-blocked-recovery.md)
- [`map_overlap` of a long chunked series fills the driver](bugs/overlap-index-on-the-driver.md)
- [What a function printed never reached the log](bugs/prints-never-reach-the-log.md)
- [A program that a function started outlives the mesh](bugs/programs-outlived-the-mesh.md)
- [A script that a Slurm prologue sourced was given the pilot's arguments](bugs/prologue-is-given-arguments.md)
- [A purge of old files cut a disk off from its further drives](bugs/purge-took-a-disks-own-files.md)
- [A cut shorter than `--patience` lost the machine after it had healed](bugs/ray-gives-up-after-a-short-cut.md)
- [An explained job could make no temporary table beside a database that it only read](bugs/read-only-uri-without-temporary-tables.md)
- [After a group-by that imports flox, work is refused where it should spill](bugs/refused-beside-a-library.md)
- [A salvage that had been refused held up every later one](bugs/refused-salvage-held-up-the-next.md)
- [Repair began minutes late in a large store](bugs/repair-begins-late.md)
- [A recovery took more memory than its limit, and blamed a full disk on the sources](bugs/replay-forgot-imports-and-blamed-sources.md)
- [A replay is refused under the limit that the job kept](bugs/replay-needed-more-memory.md)
- [A save failed at once if a server that it needed was being restarted](bugs/restarting-server-fails-a-save.md)
- [A load takes 32 s to fail if three disks are silent while one is being added](bugs/rounds-of-lists-add-up.md)
- [A mask of a spilled array kept to the limit only if the pager ran](bugs/routing-never-trims-spill.md)
- [Only five of the driver's `AWS_*` variables reached the workers](bugs/s3-variables-not-sent.md)
- [A dataset of scalars in a writable Icechunk session was refused](bugs/scalars-of-a-writable-session.md)
- [`unique` of a small array held more than its dry run said](bugs/scratch-of-a-short-sort.md)
- [A cancelled Slurm job sometimes printed `Terminated` in the notebook](bugs/shell-says-terminated.md)
- [A file of Slurm's defaults was read in the locale's encoding](bugs/slurm-defaults-read-by-the-locale.md)
- [A short pause of a disk or of the head failed a save](bugs/short-pause-fails-a-save.md)
- [A redistribution just after other work held two shards](bugs/spare-pages-in-a-redistribution.md)
- [In a job that had lost a node, the next mesh still set its spares aside](bugs/spare-set-aside-twice.md)
- [A mesh that recovers while its spill disk is full never spills again](bugs/spill-room-is-measured-once.md)
- [A recovery was now and then refused for want of memory](bugs/stacks-kept-arrays-alive.md)
- [A large mesh's load ran a stand-in disk out of open files](bugs/stand-in-disk-out-of-files.md)
- [The store did not follow the cluster to its new head](bugs/store-stays-with-the-old-head.md)
- [More room can store an array that crowds out the next](bugs/stored-array-crowds-out-the-next.md)
- [A submission that timed out left a job behind](bugs/submission-that-timed-out.md)
- [A tall matrix is refused on a mesh of one worker](bugs/tall-matrix-on-one-worker.md)
- [A partial could have two values, and a maximum the wrong zero](bugs/terms-combined-between-workers.md)
- [Among hundreds of workers, a move sent twice the bytes that it must](bugs/two-hops-send-more.md)
- [`unique` and `isin` were refused where they should have spilled](bugs/unique-refused-to-spill.md)
- [Nothing could be loaded from a bucket that took no writes](bugs/unwritable-bucket-could-not-be-loaded.md)
- [A new file with a variable that was never written was taken to have been replaced](bugs/unwritten-scalar-refused.md)
- [`verify` exited with 0 for another person's lost save](bugs/verify-passed-others-saves-unread.md)
- [`skerry store verify` passed a `file://` URL that had no store](bugs/verify-passes-a-missing-url.md)
- [`skerry store` took a head's pause for a missing store](bugs/verify-took-a-pause-for-no-store.md)
- [A save that waited for its workers replaced one that began later](bugs/waiting-save-lost-its-place.md)
- [The first of each group adds 170 MiB to every worker](bugs/workers-import-flox.md)
- [Some operations took memory that no plan counts](bugs/workspaces-not-counted.md)
- [A write in other chunks held a second copy](bugs/write-in-other-chunks.md)
- [A result was computed again while its write was published](bugs/written-result-computed-again.md)
- [Recovery leaves out the sound machines, and keeps the one that is cut off](bugs/wrong-machine-left-out.md)
- [`interp` and `compute=False` raise where Dask is not installed](bugs/xarray-needs-dask.md)
- [Each checkpoint began a loop's audits anew](bugs/checkpoints-multiplied-audits.md)
- [Three failures in other packages' suites](bugs/found-by-the-suites.md)
- [fsspec's caches are not safe among zarr's threads](bugs/fsspecs-caches-among-threads.md)
- [A second driver could take the name of a live job](bugs/name-free-between-commit-and-pin.md)
- [A save that went around a lost disk kept its shard in memory](bugs/save-kept-the-shard.md)
- [A rerun replaced its checkpoint with an empty one](bugs/rerun-emptied-its-checkpoint.md)
- [Skerry's own operations were taken for the user's functions](bugs/own-operations-taken-for-the-users.md)
- [A handler that put Ctrl-C back lost the checkpoint](bugs/handler-that-put-ctrl-c-back.md)
- [A signal while the mesh opened lost the checkpoint](bugs/signal-while-the-mesh-opened.md)
- [A job that had fitted was refused in every rerun](bugs/rerun-refused-for-room.md)
- [Over 64 MiB cannot be assigned to a Zarr array that they come from, even where that is safe](bugs/safe-assignment-to-a-source-is-refused.md). **Open.**
- [A rerun reused nothing after `xr.apply_ufunc`](bugs/rerun-repeated-xarrays-functions.md)
- [Many scripts that save to one slow shared folder get nowhere](bugs/many-savers-get-nowhere.md). **Open.**
- [A load of many arrays is quadratic, and hides a dead worker](bugs/load-of-many-arrays-is-quadratic.md). **Open.**
- [A read waits for a lost rack's disks one after another](bugs/lost-rack-stalls-a-read.md)
- [A slow link passes for a stuck bucket](bugs/slow-link-passes-for-a-stuck-bucket.md). **Open.**
- [A silent bucket holds xarray's opening for minutes](bugs/silent-bucket-holds-xarrays-opening.md). **Open.**
- [A mesh that has outlived a machine never wakes from a release](bugs/released-mesh-waits-for-a-lost-machine.md). **Open.**
- [A cancel after a notice leaves the mesh unusable](bugs/cancel-after-a-notice.md). **Open.**
- [A mesh waits for ever on a Dask cluster that adapts slowly](bugs/dask-cluster-that-adapts-slowly.md). **Open.**
- [One day of each year brings the whole archive into memory](bugs/boxes-beneath-a-reshape.md). **Open.**
- [No plan counts a worker's tables of tiles](bugs/tables-of-tiles-are-not-planned.md). **Open.**
- [The pages of dropped arrays stay with a worker](bugs/dropped-arrays-stay-resident.md). **Open.**
- [A move in place maps two shards](bugs/move-in-place-maps-two-shards.md). **Open.**
- [Spilled arrays take every descriptor](bugs/spill-takes-every-descriptor.md). **Open.**
- [The default mesh overfills a small container](bugs/default-mesh-overfills-a-container.md). **Open.**
- [Ctrl-C ends a mesh on a local Dask cluster](bugs/ctrl-c-ends-a-mesh-on-local-dask.md). **Open.**
- [Ctrl-C does not stop a read of small chunks from a slow server](bugs/ctrl-c-waits-for-a-slow-read.md). **Open.**
- [The head's shutdown has saves refused](bugs/heads-shutdown-refuses-saves.md). **Open.**
- [A node that has had notice is given new meshes](bugs/leaving-node-is-given-new-meshes.md). **Open.**
- [A machine that is lost as a local mesh opens ends the job](bugs/machine-lost-as-a-local-mesh-opens.md). **Open.**
- [A replacement repeats a finished write, and so all restart](bugs/finished-write-restarts-everyone.md). **Open.**
- [A dry run lets joblib remove older files](bugs/dry-run-lets-a-pool-remove-files.md). **Open.**
- [`apply_ufunc` cut an array whose `chunks` showed one block](bugs/apply-ufunc-cut-one-chunk.md)
- [`map_blocks` gave the first block's mean for the whole](bugs/map-blocks-kept-the-first-block.md)
- [Booleans and integers became the floats that were stated](bugs/masks-became-floats.md)
- [xclim's seasons were refused, with advice that did not work](bugs/xclims-seasons-were-refused.md)
- [The cache of plans left a descriptor open for each mesh](bugs/plan-cache-leaked-descriptors.md)
- [On btrfs, `to_zarr` deleted the new array's metadata](bugs/zarr-metadata-deleted-on-btrfs.md)
- [Just after a restore on NFS, a new script saved into the store that had been moved away](bugs/save-went-into-a-moved-store-on-nfs.md)
- [`scale` of a released mesh first queued for all its old cores](bugs/scale-woke-a-mesh-at-its-old-size.md)
- [`scale` returned 0 if a worker was lost meanwhile](bugs/scale-returned-no-cores.md)
- [`min_cores=` is counted in groups of cores](bugs/min-cores-counts-groups-of-cores.md). **Open.**
- [The copies that are made while a machine is off stay when it is back](bugs/surplus-copies-stay.md). **Open.**
- [After Ctrl-C, an array that the job had held with ease could not be made again](bugs/cancelled-state-did-not-fit-again.md)
- [A change to a declared module is noticed only by the audit's sample](bugs/change-to-a-declared-module-is-missed.md). **Open.**
- [A checkpoint that evicted one of its own arrays raised an AssertionError](bugs/checkpoint-evicted-its-own-array.md)
- [A copy that was used under the store's own paths passed for the store](bugs/copy-under-the-same-paths.md)
- [Ctrl-C at the end of a save left its array with no way back](bugs/ctrl-c-between-a-lineage-and-its-save.md)
- [Dask's dates in another unit than stated were saved as other dates](bugs/dask-dates-in-another-unit.md)
- [A dead further drive counted as sound](bugs/dead-further-drive-counted-as-sound.md)
- [A replacement failed for want of a checkpoint that had been discarded](bugs/discarded-checkpoint-that-a-replacement-needed.md)
- [An earlier thread's save of Dask's or NumPy's arrays replaced a later save](bugs/earlier-save-of-foreign-arrays-won.md)
- [Dates far from 1970 came back as other dates](bugs/far-dates-came-back-as-others.md)
- [A file that went round a slow or full disk left its group](bugs/file-left-its-group.md)
- [A release dropped the only copy of a raster whose file had gone](bugs/file-with-no-version-passed-for-unchanged.md)
- [A server whose first drive was full did not start when it was given another](bugs/full-disk-could-not-be-given-a-drive.md)
- [A save that filled the disk returned with its link on the old version](bugs/full-disk-left-the-link-behind.md)
- [A function's shell script took files for absent](bugs/held-calls-failed-in-a-shell.md)
- [Judging a function's 10,000 files hid a lost worker](bugs/judging-of-files-hid-a-lost-worker.md)
- [A jump of a file server's clock removed a version that was being read](bugs/jump-of-a-clock-removed-a-pin.md)
- [A disk that first answered as a save began was given no files](bugs/late-disk-given-no-files.md)
- [The late listing trusted our clock, folders' dates and versioned buckets](bugs/late-listing-trusted-dates.md)
- [A mesh that opened while its store was out of reach replaced later saves](bugs/late-look-passed-for-the-opening.md)
- [A mesh that woke on too few cores kept them, and never got its arrays back](bugs/mesh-kept-too-few-cores.md)
- [A further drive that had moved was missed at its old path for ever](bugs/moved-drive-missed-for-ever.md)
- [A NetCDF file that the script was still writing was read stale](bugs/netcdf-being-written-was-read-stale.md)
- [New workers did not run the `setup` of `add_imports`](bugs/new-workers-lacked-added-setups.md)
- [No store could be begun on btrfs](bugs/no-store-on-btrfs.md)
- [Nobody repaired a cluster while the head's disk server was paused](bugs/only-the-heads-process-repaired.md)
- [Other engines ran on the workers without the script's state](bugs/other-engines-lost-the-scripts-state.md)
- [Files of two dtypes were joined without a cast if one was persisted](bugs/persisted-file-joined-without-a-cast.md)
- [A forked pool hung on a pickled archive](bugs/pool-hung-on-a-pickled-archive.md)
- [A read-only further drive blocked the repair onto its machine](bugs/read-only-drive-blocked-a-repair.md)
- [A refused operation undid a lowered memory limit for good](bugs/refusal-raised-a-lowered-limit.md)
- [A save that was repeated after a lost worker replaced an unseen save](bugs/refusal-that-never-reached-the-script.md)
- [A copy that could not be read stopped the repair from the others](bugs/repair-stopped-at-an-unreadable-source.md)
- [Nothing could be removed from a full XFS disk](bugs/rm-on-a-full-xfs-disk.md)
- [A save dropped the names of an enumerated variable, and other encodings](bugs/save-dropped-encodings.md)
- [Each scale back up divided a mesh's memory](bugs/scale-divided-the-memory.md)
- [A store that was named `link/../st` went beside the link](bugs/store-beside-a-link.md)
- [A kill could hide a save that came just as its store changed its kind](bugs/store-left-aside.md)
- [A template deleted the only way back to the values that were to fill it](bugs/template-took-the-only-way-back.md)
- [Scaled floats, unstacked times and a lone number given to h5py had the wrong dtype](bugs/three-small-differences-in-dtype.md)
- [A trial can leave made-up data in a cache that C writes](bugs/trial-writes-through-c.md). **Open.**
- [The trial for dtypes left made-up data in a cache on disk](bugs/trial-wrote-a-cache.md)
- [Two kills lowered the memory limit](bugs/two-kills-lowered-the-limit.md)
- [A disk that could list nothing was excused for ever](bugs/unlistable-disk-excused-for-ever.md)
- [An unpickled dataset took a replaced file for its own](bugs/unpickled-dataset-took-a-replaced-file.md)
- [`verify` passed a dataset whose Zarr metadata was damaged](bugs/verify-passed-damaged-labels.md)
- [A filter that turns warnings into errors stops no overflow](bugs/warnings-as-errors-stop-no-overflow.md). **Open.**
- [Committed rows were lost from a database that a function read](bugs/watcher-dropped-sqlites-locks.md)
- [Eleven ways past the judging of a function's files](bugs/ways-past-the-judging-of-files.md)
- [With `pure=False`, a worker's folder of the same name may lack a file](bugs/worker-has-another-folder-of-that-name.md). **Open.**
- [A worker that lacked the script's folder went without a file](bugs/worker-lacked-the-scripts-folder.md)
- [The refusal of a large block advised cutting the core axis](bugs/advice-named-the-core-axis.md)
- [An older chunk passes for the opened one if versioning began after the array was made](bugs/bucket-versioned-after-its-array.md). **Open.**
- [A pickled Zarr dataset forgot its attributes and the coordinates that had been read](bugs/pickled-store-forgot-what-was-read.md)
- [A large coordinate that `map_blocks` replaces is taken from the first blocks](bugs/replaced-coordinate-is-sampled.md). **Open.**
- [A resumed job waited for its store as it opened, and its save was then refused](bugs/resumed-job-outwaited-its-store-and-was-refused.md)
- [Scaled singles from Zarr differed from xarray's in the last bit](bugs/scaled-singles-of-zarr-rounded-otherwise.md)
- [A static variable in the result of `map_blocks` joined its chunks](bugs/static-variable-joined-the-chunks.md)
- [A function that worked in place was applied twice to half of a block](bugs/half-block-shared-its-memory.md)
- [A trial overrules the floats that were rightly stated for a package's function](bugs/trial-overrules-stated-floats.md). **Open.**
- [The audit imports a package in a context that is then dropped](bugs/audit-imports-in-another-context.md). **Open.**
- [A function's table in a package's cache folder was not watched](bugs/cache-variable-exempted-a-folder.md)
- [Functions that only computed with GDAL or PROJ were refused](bugs/gdal-and-proj-were-refused.md)
- [A module that a function imports may read a later table](bugs/late-import-reads-a-later-table.md)
- [A function that writes to a rotating log is refused](bugs/rotating-log-is-refused.md). **Open.**
- [A table among the packages' own files is not watched](bugs/table-among-packages-files-is-not-watched.md). **Open.**
- [`ls` did not warn of a further drive that took no writes](bugs/no-warning-of-an-unwritable-drive.md)
- [A restored disk that had caught up was taken for a copy's](bugs/restored-disk-stopped-a-majority.md)
- [After Ctrl-C, reading one array first left no room to make another again](bugs/remade-array-kept-in-the-way.md)
- [A write over a source lost the arrays that were undone or evicted](bugs/write-lost-undone-arrays.md)
- [A copy's disk passed for the store's once the store had been copied back](bugs/copy-passed-once-the-store-was-copied-back.md)
- [A write runs a stopped function again for an array that only a traceback holds](bugs/write-runs-what-only-a-traceback-holds.md). **Open.**
- [The fetch of a saved view began itself again, until the stack was full](bugs/fetch-of-a-view-fetched-itself.md)
- [A drive that could read none of its few files took new copies](bugs/unreadable-drive-took-new-copies.md)
- [A test's function read half of the file that its twin was writing](bugs/cache-test-read-half-a-file.md)
- [A case waited a minute for a script that synced 4,000 times](bugs/case-synced-four-thousand-times.md)
- [Two expected failures passed if they were cancelled before their bug showed](bugs/cases-were-cancelled-before-their-bug-showed.md)
- [A job's checkpoint kept its arrays from giving way](bugs/checkpoint-kept-an-array-from-giving-way.md)
- [Repair removed a copy before the new one had been read back](bugs/copy-removed-before-its-successor-was-read-back.md)
- [A test's function could lock its twin out of a database](bugs/database-test-locked-out-its-twin.md)
- [A restored disk that has caught up is refused, if the whole store was restored before](bugs/disk-restored-after-its-store-is-refused.md). **Open.**
- [A drive was trusted again once its unreadable files had been removed](bugs/drive-forgot-that-it-could-not-read.md)
- [A gap under an integer `scale_factor` read as 0](bugs/gap-under-an-integer-scale.md)
- [A large file that failed its read-back did not go to the disk's other drive](bugs/large-file-did-not-go-round-a-bad-drive.md)
- [A late kill could make an expected failure pass](bugs/late-kill-passed-an-expected-failure.md)
- [A queue of commits passed for a stuck disk](bugs/queue-of-commits-passed-for-a-stuck-disk.md)
- [The refusal of a function's files hollowed out some tests](bugs/refused-files-hollowed-out-tests.md)
- [After a recovery, a selection of a saved view of a file is read from that file](bugs/selection-of-a-saved-view-reads-the-file.md). **Open.**
- [A file of settings that a function loaded as a module went unwatched](bugs/settings-loaded-as-a-module-went-unwatched.md)
- [A machine behind a slow link took healthy disks for silent, and the save began again](bugs/slow-link-passed-for-silent-disks.md)
- [Two expected failures passed if their script paused for a second](bugs/spare-pages-went-before-a-case-saw-them.md)
- [A test asked for the state of a worker that had just been reaped](bugs/test-asked-about-a-reaped-worker.md)
- [Tests that ran at once could be given the same port](bugs/tests-could-share-a-port.md)
- [The watcher could deny a worker's own read or write](bugs/watcher-denied-the-workers-own-write.md)
- [The memory that a node kept filled its own cap](bugs/kept-memory-filled-a-nodes-cap.md)
- [A loop's state waited behind every check](bugs/loop-state-waited-behind-every-check.md)
- [A machine that was replaced for being slow did not count towards `min_cores`](bugs/slow-machine-did-not-count-towards-min-cores.md)
- [The usual order displaced a leaner spill](bugs/usual-order-displaced-a-leaner-spill.md)
