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
- [Our scalars are read at each entrance to a table](pandas-entrances.md)

## Files and the store

- [The commit protocol](commit-protocol.md)
- [Owners, pins, and a lock that can be taken away](owners-and-pins.md)
- [Going around a slow or full disk](slow-and-full-disks.md)
- [The baseline, and the speed of the store](store-speed.md)
- [Reading only the chunks that are needed](reading-by-chunks.md)
- [A write that fails invents nothing](failed-writes.md)
- [The store's second format](store-format-2.md)
- [A store is begun on purpose, and is known by its identity](store-identity.md)
- [A source is read lazily only if its version was noted before it was described](file-versions.md)
- [Files on NFS](nfs.md)
- [Cancelling a silent writer's requests in an object store](fencing.md)
- [Never giving up the only copy](only-copies.md)
- [Admitting a write on its line](admitting-writes.md)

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

- [Explaining a function by running it on twins](explain-by-twins.md). **Partly superseded** by [sandbox](sandbox.md).
- [The live page and the bars ride on the heartbeat](live-page.md)
- [A documentation site whose examples run](documentation.md)
- [Checking the pages against the code](checking-the-docs.md)
- [Help that is generated, and other packages' tests](generated-help.md)
- [Explaining a job in the kernel's sandbox](sandbox.md)

## Measurements

- [First calls, and one line at a time](first-calls-and-single-lines.md), with the present figures for the speed targets
- [Whole analyses, before and after the new scheduler](general-speed.md). **Partly superseded** by the above.
- [What refusing in place of guessing cost](cost-of-refusing.md)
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
- [Trying to break declared imports](reading-declared-imports.md)
- [A reading of the audit](reading-audit.md)
- [A reading of the sandbox and of dry runs' blocks](reading-sandbox.md)
- [A second reading of the writers](reading-writers.md)
- [A second reading of file versions](reading-sources.md)
- [A reading of only copies, writes and checked spill, and of the pandas, SciPy and flox wrappers](reading-keeping.md)
- [A reading of the store's identity and second format](reading-store-format-2.md)

## Bugs

One entry for each cause, from the outside check of 212931b onwards. Each is fixed unless it says otherwise.

- [The runs of the check of promises](promise-checks.md)
- [The long forms of the tests, after the fixes](long-forms-after-the-fixes.md)
- [Reading the fixes of the readings of writers and of waiting](reading-claim-fixes.md)
- [A reading of the places where the fixes cross](reading-crossings-design.md)
- [Trying to break the guards on shipped state](reading-guards-design.md)
- [A reading of the fixes that had had none](reading-last-design.md)
- [A reading of the fixes to the memory limit](reading-limit-design.md)
- [A reading of the filter on a look's programs, and of the sums that guard spill](reading-look-programs-design.md)
- [Reading the looks again](reading-looking-again.md)
- [Reading the fixes for looks, persist, reads and spill](reading-looking-fixes.md)
- [A reading of the fixes to looks, persisting, stale files and damaged spill](reading-looks-design.md)
- [Moves, the limit and spill, read again](reading-memory-again.md)
- [Reading the fixes to the memory of moves](reading-moves-design.md)
- [Reading the fixes for options set at import](reading-preamble-fixes.md)
- [A reading of the fixes that the first readings made](reading-second-fixes.md)
- [A second reading of the security fixes](reading-security-fixes.md)
- [Reading the shipping of functions again](reading-shipping-again.md)
- [Trying to break the shipping of state](reading-shipping-design.md)
- [Reading the fixes for users' functions](reading-shipping-fixes.md)
- [A reading of the last small fixes](reading-small-fixes.md)
- [The store and the nodes, read again](reading-store-again.md)
- [A reading of the joining of stores, and attacks from second accounts](reading-store-design.md)
- [A reading of the store's fixes](reading-store-fixes.md)
- [Reading the values and the readers again](reading-values-again.md)
- [Reading the fixes to values](reading-values-fixes.md)
- [A third reading of waiting, signals and recovery](reading-waiting-again.md)
- [A second reading of the driver's waiting, its recovery, and the fixes to values](reading-waiting-design.md)
- [Reading the fixes to waiting, signals, cancelling and recovery](reading-waiting-fixes.md)
- [A second reading of the protocol for writing Zarr and NetCDF](reading-writer-fixes.md)
- [A third reading of the write protocol](reading-writers-again.md)
- [A reading of the write protocol's design](reading-writers-design.md)
- [Carrying the state of packages, and not the lines that set it](state-not-lines.md). **Superseded** by [declared-imports](declared-imports.md).
- [The rows of the ledger that had no verdict](suspects-ledger.md)
- [Suspects and ledger rows on the memory limit](suspects-limit.md)
- [Suspects and loosened promises: looks, persist, reads and spill](suspects-looks-and-reads.md)
- [Loosened tests of the memory of moves](suspects-moves.md)
- [Suspects about users' functions](suspects-shipping.md)
- [Suspects: the store, the nodes and security](suspects-store.md)
- [Suspected wrong values](suspects-values.md)
- [Suspects on hangs, signals, recovery and clusters](suspects-waiting.md)
- [The suspects and loosened promises about writing](suspects-writers.md)
- [What the fixes cost](what-the-fixes-cost.md)
- [Trying to break the fixes to constants, singletons, overlays and a colleague's folder](reading-constants-and-singletons.md)
- [Testing the fixes to NetCDF and delayed writes](reading-netcdf-fixes.md)
- [What four testers found at e6a87bc](testers.md)
- [Reading the looks' open files and sweeper, and the buffers of spill](reading-handles-and-buffers.md)
- [Trying to break the fixes to the store, to cancelling and to comparisons](reading-store-cancels-comparisons.md)
- [A reading of the fixes to region writes and to looks at other clients](reading-regions-and-remote-looks.md)
- [A reading of the checks that are made as a dataset is opened](reading-opening-checks.md)
- [Testing the fixes to Slurm's endings and spares](reading-slurm-endings.md)
- [A reading of the fixes to the store and its tools](reading-store-surroundings.md)
- [A reading of the fixes to held objects, options and notes of opening](reading-notes-of-opening.md)
- [Reading the mends to looks, waiting saves and comparisons](reading-mends-of-mends.md)
- [A reading of the mends to opening files and to looks](reading-mends-to-opening-and-looks.md)
- [A reading of the fixes to a formula's tiles, SciPy's scalars and renamed stores](reading-tiles-scalars-and-sites.md)
- [Reading the check of openings, comparisons with zones and objects, and spill's buffers](reading-openings-and-buffers.md)
- [A reading of the second reading of files, and of the guards on archives, SQLite and Arrow](reading-rereading-and-endings.md)
- [A reading of the fixes to delayed writes, group-bys and comparisons with pandas](reading-group-bys-and-pandas.md)
- [Trying the fixes to Pint, Matplotlib, deques and Numba's tables](reading-units-and-tables.md)
- [Reading the fixes to the order of saves, to removals and to lost rosters](reading-places-and-salvage.md)
- [A reading of the fixes to caches, moved Dask arrays and templates](reading-caches-and-moved-arrays.md)
- [A reading of the fixes to moved Dask graphs, caches, templates and pandas](reading-moved-graphs-and-pandas.md)
- [Reading the fixes to drives, cuts and damaged records](reading-drives-cuts-and-records.md)
- [Trying the fixes to named tuples and to packages' loaders](reading-replaced-values.md)
- [A reading of the fixes to held datasets, scalars' errors, NumPy's look-up and writes over a store](reading-held-datasets-and-scalars.md)
- [Trying the fixes to `persist()`, to stores' URLs and to tuples that a worker keeps](reading-persist-and-kept-tuples.md)
- [A reading of the fixes to a tall QR's spill, killed readers, held datasets and templates](reading-spilled-blocks-and-killed-readers.md)
- [Reading the fixes to changes of roster, and to records in doubt](reading-changes-of-roster.md)
- [Reading the fixes to the salvage and to the search for added disks](reading-stamps-and-lists.md)
- [A reading of the wrappers of pandas](reading-wrappers-of-pandas.md)
- [Trying the refusal of a write on its line](reading-refused-writes.md)
- [Trying the further samples, and the refusal of a number that says loaded](reading-more-samples.md)
- [Reading the last fixes to damaged records, the salvage and pandas's `replace`](reading-last-fixes-to-records.md)

### Data was lost

- [A dry run's block destroys older files through netCDF4, h5py, Parquet or a thread](bug-block-destroys-old-files.md)
- [A copy in S3 that failed under status 200 counted as done](bug-copy-fails-under-200.md)
- [Values wrapped as they were stored in a narrow integer type](bug-encoding-wraps.md)
- [Writes to NFS lost values, and readers saw old files](bug-nfs-loses-values.md)
- [An SQLite database that is only attached gets an explanation's zeros](bug-attached-database-gets-zeros.md)
- [A script that was paused as it published to S3 overwrites a later write](bug-late-copy-in-an-object-store.md). **Partly fixed.**
- [Explaining a job, or a dry run of it, destroys its real output](bug-looking-writes.md)
- [Applying a function deletes finished results, or starts meshes without end](bug-module-run-again.md)
- [A job whose account could not be looked up was told that nothing is saved](bug-nameless-account-finds-nothing-saved.md)
- [A delayed NetCDF write fills a file that another writer has put in its template's place](bug-netcdf-template-written-over.md). **Partly fixed.**
- [A NetCDF write lost the old file, or what another program wrote](bug-netcdf-write-loses-the-file.md)
- [A persisted array still needs its file](bug-persist-is-a-cache.md)
- [`persist()` left a variable that had no chunks in its file](bug-persist-leaves-a-plain-variable.md)
- [Under a Dask `Client`, a delayed write that is computed again reports the earlier outcome](bug-stale-outcome-under-a-client.md). **Partly fixed.**
- [A store that was unmounted was taken for a new one](bug-unmounted-store-taken-for-new.md)
- [A write in place that is refused late, for memory, leaves its array unreadable](bug-write-refused-late.md)
- [Appends through zarr's `CacheStore` overwrite one another](bug-appends-through-a-cache.md)
- [An archive that an explained job began got its zeros](bug-archive-begun-by-an-explained-job.md)
- [Arrow really writes in a look, if its file system is named in other ways](bug-arrow-writes-by-other-names.md)
- [Two servers on one machine held both copies](bug-both-copies-on-one-machine.md)
- [A chunk of a failed Zarr write could land in another folder](bug-cancelled-chunk-goes-astray.md)
- [A released mesh loses its arrays with a checkpoint that was removed or damaged](bug-checkpoints-trusted.md)
- [The claim on a Zarr store let two writers in, or none](bug-claims-let-two-in-or-none.md)
- [The store deleted files that were in `--data` before it](bug-data-folder-loses-files.md)
- [A write with `compute=False` goes on after `compute()` has raised](bug-delayed-write-goes-on.md)
- [A write with `compute=False` fills a store that has replaced its template](bug-delayed-write-into-a-replaced-store.md)
- [A drive that was given to another store was still cleared by the first](bug-drive-given-to-another-store.md)
- [If every listed head was blank and the old machines were off, two stores hid each other](bug-every-head-blank.md)
- [`skerry explain` deletes the tags of expired Icechunk snapshots](bug-explain-expires-icechunk-tags.md)
- [Through fsspec's caches, appends overwrite one another and workers keep old chunks](bug-fsspecs-caches.md)
- [A function read a plain dataset from whatever had its name later](bug-held-dataset-read-later.md)
- [A join of two stores lost a running save, or brought back removed names](bug-join-lost-a-running-save.md)
- [Keys that differ only by case overwrote each other](bug-keys-that-differ-by-case.md)
- [`save_mfdataset(compute=False)` lost old files when a later template could not be flushed](bug-later-template-loses-an-earlier-file.md)
- [`skerry explain` committed to an Icechunk repository](bug-look-commits-to-icechunk.md)
- [A load said that nothing is saved while the home folder was away](bug-missing-home-taken-for-a-missing-save.md)
- [A store that has lost most of its rosters, but not all, cannot be repaired](bug-most-rosters-purged.md)
- [A delayed NetCDF write that failed left blanks, or spoilt the old file](bug-netcdf-template-outlives-its-failure.md)
- [A NetCDF write to a temporary file's descriptor went to another file](bug-netcdf-to-a-nameless-file.md)
- [A server's old command took back a drive that another store was using](bug-old-command-took-a-drive-back.md)
- [After a rollback, unevenly cut saves were not repaired](bug-older-servers-left-uneven-saves-unrepaired.md)
- [Two jobs made one Zarr store in two versions, and one's data was hidden](bug-one-store-in-two-versions.md)
- [A persisted array lost its only copy, and then could not be recovered](bug-only-copy-was-dropped.md)
- [A machine that was paused during a write wakes, and overwrites a later one](bug-paused-worker-reaches-the-new-store.md)
- [Repair deleted a version that a suspended driver was reading](bug-pins-are-not-repaired.md)
- [A save that waited put a blank record in place of a damaged one](bug-place-blanked-a-damaged-record.md)
- [A refused save hid a missing record, and a repair then deleted the chunks](bug-place-hid-a-missing-record.md)
- [A purge of old files took the roster, and with it the whole store](bug-purged-roster.md)
- [A damaged record was never repaired beside a dead save](bug-record-beside-a-dead-save.md)
- [Refilling or forgetting a disk wrote an earlier save's record over a damaged one](bug-refill-brought-back-an-earlier-save.md)
- [Removing the old version lost a save that was waiting for its workers](bug-removal-took-a-waiting-save.md)
- [Replacing a Zarr store could leave neither the old one nor the new](bug-replacing-a-store-loses-both.md)
- [Serving a restored backup deleted the live store's newer saves](bug-restored-backup-used-the-live-drives.md)
- [A salvaged store takes another's disk for its own, and its own old disk for another's](bug-salvage-cannot-tell-whose-disks.md)
- [A salvage took an old record for the latest, and deleted the later save](bug-salvage-trusts-too-few-records.md)
- [A running save began a renamed store again](bug-save-began-a-renamed-store-again.md)
- [Saving a dataset drops its coordinates in silence](bug-save-drops-coordinates.md)
- [Blank machines that started first founded a second store](bug-second-store.md)
- [A slow write to a region brought back a value that another had replaced](bug-shared-chunk-changed-back.md)
- [A repair wrote an earlier save's record over a damaged one](bug-stale-record-over-a-damaged-one.md)
- [A delayed write that was stopped as it checked its template lost the old file](bug-stopped-as-it-checks-its-template.md)
- [A colleague could make my save or repair change my files outside the store](bug-store-led-outside.md)
- [A colleague could have a write or a look delete your closed folder](bug-swapped-folder-is-deleted.md)
- [A temporary file that was still open read as empty after `to_netcdf`](bug-temporary-file-reads-as-empty.md)
- [Opening a folder another way hid every save in it](bug-two-kinds-in-one-folder.md)
- [`verify` passed a store that one more lost machine would destroy](bug-verify-passes-a-store-at-risk.md)
- [A colleague could have my Zarr or NetCDF write replace, delete or publish my closed files](bug-write-led-to-closed-files.md)
- [`to_zarr(mode="w")` still deleted every save of a store in S3](bug-write-over-a-store-in-s3.md)
- [`to_zarr(mode="w")` deleted every save of the mesh's own store](bug-write-over-a-store-of-saves.md)
- [A Zarr write went to another place than the one that was named](bug-zarr-write-goes-elsewhere.md)
- [A late, slow or doubled Zarr write destroyed a good one](bug-zarr-writes-spoil-each-other.md)

### An answer was wrong

- [With xarray 2026.12, a replaced NetCDF file was unpacked by the old one's attributes](bug-shared-handle-of-a-replaced-file.md)
- [Damage to a diagonal as it was spilled went unnoticed](bug-diagonal-spilled-unchecked.md)
- [A dry run calls an impossible job free](bug-dry-run-calls-a-job-free.md)
- [A dry run leaves out what is printed, or written to NetCDF](bug-dry-run-omits-printed-results.md)
- [A first save under an empty mount point is hidden by the mount](bug-first-save-under-a-mount-point.md). **Open.**
- [A folder store on NFS believed its client's caches](bug-folder-store-stale-on-nfs.md)
- [A file that a function opens in C changes between two reads that share no element](bug-functions-file-between-reads.md). **Open.**
- [A change to a listed package's insides that touches no audited block](bug-insides-of-a-listed-package.md). **Open.**
- [An old folder that is renamed into place can pass for the one that xarray opened](bug-old-folder-renamed-into-place.md)
- [What xarray read before any mesh opened is only partly checked](bug-opened-before-any-mesh.md)
- [SciPy ignores `nan_policy` on our arrays](bug-scipy-ignores-nan-policy.md)
- [A group in S3 went on listing a member's old metadata](bug-stale-parent-in-s3.md)
- [A foreign ufunc kept the settings of its first call](bug-ufunc-kept-its-first-settings.md)
- [An HDF5 virtual dataset whose source had gone read as the fill value](bug-virtual-source-reads-as-fill.md)
- [Machines that remember nothing say that nothing is saved, while the old ones are off](bug-blank-cluster-says-nothing-is-saved.md)
- [A worker's copy of a package's state loses its ties to other state](bug-copied-state-loses-its-ties.md)
- [A Dask array that is moved to the mesh is read with no check](bug-dask-array-read-unchecked.md)
- [An element of a function's result changes from one read to the next](bug-element-read-twice.md)
- [A grouped `any` of NaN differs from flox's](bug-grouped-any-of-gaps.md)
- [`is` on a string is true in the script and false on a worker](bug-is-on-a-copied-value.md)
- [A named tuple that is replaced in a package did not reach the workers](bug-named-tuple-not-sent.md)
- [An array that is changed in place after Numba froze it](bug-numba-array-changed-in-place.md)
- [Options that are set in an installed package do not reach the workers](bug-options-set-at-import.md)
- [A worker that loads a package's own file undoes the script's option](bug-packaged-file-undoes-an-option.md)
- [A package's constant that is replaced after Numba froze it](bug-packages-numba-constant.md)
- [pandas misses gaps in a column made of our scalars](bug-pandas-misses-gaps-among-scalars.md)
- [A package's list of objects keeps its old order on the workers](bug-reordered-list-not-sent.md)
- [A file that was replaced while it was being opened gave new values with the old scale](bug-replaced-while-opening.md)
- [A dataset's scalars were read later, with no check](bug-scalars-read-unchecked.md)
- [A web server's file is known only by what the server says of it](bug-server-tells-no-version.md)
- [Spill that is damaged while it is written or read gives wrong numbers](bug-spill-damaged-meanwhile.md)
- [A store's URL was taken for a folder under the current one](bug-url-taken-for-a-folder.md)
- [A machine with another commit of Skerry joins the mesh](bug-another-commit.md)
- [An argument from another mesh swaps answers with a thread](bug-argument-on-another-mesh.md)
- [`np.array_equal` of two large DataArrays was False](bug-array-equal-swallowed-a-refusal.md)
- [A script gives other bits inside a Slurm job than on the login node](bug-bits-in-a-slurm-job.md)
- [Bits depend on the collector, the mesh or fusion](bug-bits-that-varied.md)
- [A function that changes an argument spoils later blocks](bug-blocks-share-their-arguments.md)
- [Ctrl-C left a package half imported on the workers](bug-cancel-left-half-a-package.md)
- [A chunk that is missing for a moment reads as the fill value](bug-chunk-away-for-a-moment.md)
- [A colleague was told that nothing is saved, when the store had lost its records](bug-colleague-told-nothing-is-saved.md)
- [A file that was copied over as it was opened kept its old units, names and dates](bug-copied-over-while-opening.md)
- [A copied store shows its old version to other programs for ever](bug-copied-store-links.md)
- [After a killed overwrite, the "whole replacement" reads as blanks](bug-cut-off-swap-leaves-a-draft-that-reads-as-blanks.md)
- [Totals that are damaged in spill while they are being taken are wrong, with no error](bug-damaged-totals-go-unnoticed.md)
- [A link that is set back is read with the other file's scale](bug-description-kept-under-another-stamp.md)
- [A disk that missed the end of a change of roster answered loads with an old version](bug-disk-missed-the-end-of-a-change.md)
- [A function that called `sk.moveaxis` on a worker's block started a mesh there, and later was refused](bug-each-worker-starts-a-mesh-for-a-block.md)
- [A function sees another environment than the script's](bug-environment.md)
- [Matplotlib's epoch did not reach the workers](bug-epoch-not-sent.md)
- [`==` with one of Dask's arrays was False everywhere](bug-equality-with-dask-is-false.md)
- [xarray's `equals` said False for an array whose function had raised](bug-equals-swallowed-an-error.md)
- [A `try` does not see an error in the data, and a scalar wraps when it is stored](bug-errors-that-never-came.md)
- [A view's flags can be wrong just after its base has been deleted](bug-flags-of-a-lone-view.md)
- [A script that prints its results succeeds after its mesh has failed](bug-formatting-hid-a-failure.md)
- [fsspec's caches still give old chunks if they are reached in another way](bug-fsspecs-caches-reached-otherwise.md)
- [A function gets other chunks than those asked for](bug-function-gets-other-chunks.md)
- [A loop over a set adds one machine's salinity to another's temperature](bug-hash-seed.md)
- [A folder appended to the import path hides an installed package](bug-import-path-order.md)
- [Fits and factorisations are less accurate than NumPy's](bug-inaccurate-fits.md)
- [A file that ends with strings kept its old names if it was replaced as it was opened](bug-last-variable-of-strings.md)
- [A rank that swaps two like collectives gets a wrong answer](bug-like-collectives-swapped.md)
- [Every worker repeats what a module does as it is imported](bug-lines-before-an-option-run-again.md)
- [`<store>/<name>` led to an older version](bug-link-to-an-old-version.md)
- [`map_blocks` drops what its function does to coordinates](bug-map-blocks-coordinates.md)
- [`iloc` took a mask for the positions 0 and 1](bug-mask-taken-for-positions.md)
- [A vectorised function's masked result becomes zero](bug-masked-result-becomes-zero.md)
- [Dates in nanoseconds equal none of pandas's](bug-nanoseconds-differ-from-pandas.md)
- [A worker took a package's files for open, and added up none of them](bug-note-shown-before-opening.md)
- [A Numba function uses stale settings](bug-numba-settings.md)
- [NumPy dropped or replaced what the read of a scalar raised](bug-numpy-drops-a-scalars-error.md)
- [New values are given the old coordinates of a cache](bug-old-coordinates-from-a-cache.md)
- [`save_mfdataset` writes wrong values if it names one NetCDF 3 file twice](bug-one-netcdf-3-file-named-twice.md)
- [Setting a package's option changed its default on workers](bug-option-changed-its-default.md)
- [A package's option fell back to its default if its setter made a lock](bug-option-taken-for-a-note.md)
- [pandas does not replace a single time of ours](bug-pandas-does-not-replace-a-time.md)
- [pandas's `isin` missed most members of an array](bug-pandas-isin-misses-members.md)
- [pandas misreads a list of our scalars](bug-pandas-misreads-a-list-of-scalars.md)
- [An error that would pass was taken for a lost copy](bug-passing-error-taken-for-a-lost-copy.md)
- [A patch to NumPy, xarray or pandas does not reach the workers](bug-patches-are-lost.md)
- [Arrays, dtypes and weak sets were not the same on a worker](bug-pickle-changes-held-objects.md)
- [A Pint unit had another meaning on the workers](bug-pint-units-changed-meaning.md)
- [A product of matrices that spills could have blocks of zeros](bug-product-on-disk-lost-blocks.md)
- [A product with a zero in it is NaN](bug-product-overflows-in-a-branch.md)
- [`np.power.reduce` along the first axis was wrong](bug-reduce-met-numpys-bug.md)
- [`region="auto"` put its values under the wrong dates](bug-region-found-in-a-replaced-store.md)
- [A write to a region goes on into a store that has replaced its own](bug-region-write-into-a-replaced-store.md)
- [Every run's folder gives the first run's data](bug-relative-paths.md)
- [`skerry store repair` set a link back to a replaced version](bug-repair-set-a-link-back.md)
- [Every worker draws the same random numbers](bug-repeated-draws.md)
- [A variable that had just been replaced was missing from its dataset](bug-replaced-member-left-its-groups-list.md)
- [One persisted array has a different value on each worker](bug-replicas-of-a-function.md)
- [The first and last rows were swapped on a long mesh axis](bug-rows-swapped-on-a-long-axis.md)
- [SciPy's engine writes a scalar over the second record](bug-scipy-writes-a-scalar-over-a-record.md)
- [An array that was read has other values after a second recovery](bug-second-recovery-changed-an-array.md)
- [A write to a selection changes the data set](bug-selection-changes-its-source.md)
- [Workers skip a set-up that only the script has done](bug-set-up-on-first-use.md)
- [A NetCDF variable that ends before its unlimited dimension is scrambled](bug-short-variable-is-scrambled.md)
- [A single date equalled none of pandas's](bug-single-time-differs-from-pandas.md)
- [Small differences from NumPy and xarray](bug-small-differences.md)
- [Sparse weights for each depth give NaN everywhere](bug-sparse-weights-made-dense.md)
- [`x = sin(x)` on damaged spill gives NaN](bug-spill-damaged-beneath-a-buffer.md)
- [The spread of a large group of singles is wrong near zero](bug-spread-by-group.md)
- [A file that was replaced after opening is decoded with the old scale](bug-stale-description.md)
- [A function runs with other code or settings than the script has](bug-stale-settings.md)
- [A zip file that fsspec opens can be replaced unnoticed](bug-stamp-of-a-size-alone.md)
- [A function forgets what the script's caches, contexts and registries hold](bug-state-left-behind.md)
- [A dying or cancelled worker gives a row of NaN](bug-stopping-could-be-caught.md)
- [Workers ignored the script's `tempfile.tempdir`](bug-tempdir-is-not-sent.md)
- [A timestamp's time zone is dropped in a comparison](bug-time-zone-dropped.md)
- [A file's dates wrapped round, or were cut short](bug-times-cast-unsafely.md)
- [A trend through values near the largest float is NaN](bug-trend-overflows.md)
- [`verify` called saves lost or at risk that were whole](bug-verify-calls-lost-what-is-not.md)
- [A function's work array and its view are two arrays on a worker](bug-views-arrive-as-copies.md)
- [A waiting save blanks a damaged record, and a load then says that nothing is saved](bug-waiting-save-blanks-a-damaged-record.md)
- [Values that were packed for one Zarr store were written into its replacement](bug-write-packed-for-another-store.md)

### Security

- [One person's huge records slow repair for everybody](bug-huge-records-slow-repair.md)
- [A stranger could fail a mesh, or stop the store, with junk sent once](bug-endless-handshake.md)
- [A file that a colleague left in the current folder ran as me](bug-imports-from-current-folder.md)
- [Idle connections locked the live page](bug-live-page-locked.md)
- [Text in a Slurm job's log could send my arrays to another person's workers](bug-log-poses-as-pilot.md)
- [One person's long request stopped the store for everybody](bug-long-call-passes-for-stuck.md)
- [One person's made-up metadata ended the store's listing, or forged lines in it](bug-made-up-metadata.md)
- [One person's strange record broke everybody's listing and repair](bug-made-up-records.md)
- [A NetCDF write opened private files to colleagues](bug-netcdf-draft-is-open-to-others.md)
- [A colleague who is quick can still lead two kinds of NetCDF write to another of my files](bug-netcdf-opened-by-name.md)
- [Another member of a Ray cluster could run code in my own account](bug-pickles-from-the-cluster.md)
- [A planted Zarr group learns a private store's attributes](bug-planted-group-reads-private-attributes.md)
- [A Zarr group that a colleague left above my store read its attributes, or stopped my writes](bug-planted-group.md)
- [A save that was committing undid `sk.share`](bug-save-undoes-sharing.md)
- [A store's folder that someone else made first counted as shared](bug-store-folder-made-by-another.md)
- [Others could read or delete saves that were closed to them](bug-store-more-open-than-made.md)
- [The umask 027 let a member of any of one's groups read one's saves](bug-umask-027-let-in-any-group.md)
- [With both systemd units, every analyst could read everybody's saves](bug-units-share-a-secret.md)
- [An upgrade gave a save back to a reader who had been shut out](bug-upgrade-undid-a-revocation.md)
- [Workers ran a colleague's file that the script never would](bug-workers-import-a-colleagues-file.md)

### Hangs

- [The audit doubled a slow function's time, and a job under a time limit never ended](bug-audit-doubles-a-slow-block.md)
- [A dead worker goes unreported while the driver plans or opens a file](bug-driver-did-not-watch-while-busy.md). **Partly fixed.**
- [A function is called hundreds of times on each chunk, and the job seems to hang](bug-function-called-for-every-tile.md). **Partly fixed.**
- [A write to a store or a file system that had stopped answering was late to raise, or never did](bug-write-to-a-silent-store.md). **Partly fixed.**
- [`cancel()` does not end a queue, nor `close()` a replay](bug-cancel-and-close-missed-a-recovery.md)
- [The end of the `with` block holds up the error](bug-closing-held-up-the-error.md)
- [A NetCDF write with Dask's variables hung under a `Client`](bug-dasks-threads-cross-their-locks.md)
- [A delayed NetCDF write hung for ever under a Dask `Client`](bug-delayed-write-deadlocks-a-client.md)
- [Disks that copied from one another hung the store](bug-disks-deadlock.md)
- [A forked child could hang on a lock that another thread had held](bug-fork-inherits-a-held-lock.md)
- [A function that holds a large table hangs the driver](bug-large-table-hung-the-driver.md)
- [A one-way cut went unreported for as long as the other worker computed](bug-probe-dropped-by-its-listener.md)
- [A second order to start was obeyed](bug-second-start.md)
- [Ctrl-C during `to_netcdf` on a busy machine hangs the script](bug-signal-leaves-netcdf-lock-held.md)
- [Ctrl-C or a handler's `close()` hangs a later call](bug-signals-left-locks-held.md)
- [A save noticed no dead worker while DNS was silent](bug-silent-dns-hides-a-dead-worker.md)
- [A worker that dumps core, or sticks while idle, counts as alive](bug-stuck-worker-looked-alive.md)
- [`svd` or `pinv` of a matrix with an infinity never ends](bug-svd-of-an-infinity.md)
- [Under `uv run`, a mesh on Ray never started, and its holder read the whole machine](bug-uv-run-uploads-the-root.md)
- [`skerry store verify` never ended beside a job that saved often](bug-verify-never-ended.md)
- [A large mesh took 41 to 52 s to hear that its store was silent](bug-waits-for-disks-add-up.md)
- [A write that waits for another writer does not tell of a dead worker](bug-write-waits-past-a-dead-worker.md)

### Crashes

- [A damaged NetCDF file ends the mesh](bug-netcdf-index-crash.md). **Partly fixed.**
- [pandas refuses one of our scalars beside a column that was made of them](bug-pandas-refuses-a-scalar.md)
- [A script that had used an object store could abort as it ended](bug-abort-at-exit-after-s3.md)
- [Our batch script ended a sound job after two minutes](bug-batch-script-ends-a-sound-job.md)
- [A second read is refused because a cache has grown](bug-cache-taken-for-a-change.md)
- [A cancellation after `local_map` makes the next save end the mesh](bug-cancel-after-local-map.md)
- [Ctrl-C in a finaliser or at xarray's lock left a worker unfit](bug-cancel-cut-short-a-tidying.md)
- [Ctrl-C could leave a function's finder of modules on a worker, or a lock held](bug-cancel-left-a-snapshot-in-place.md)
- [The check of a moved Dask array takes memory for a whole dimension](bug-check-lists-a-whole-dimension.md)
- [An index that is damaged in spill while it is being used fails the whole mesh](bug-damaged-index-fails-the-mesh.md)
- [Delayed writes of several NetCDF files crashed the script](bug-delayed-netcdf-writes-crash.md)
- [Writes that had worked failed once they went through drafts](bug-drafts-refused-sound-writes.md)
- [An empty piece under a stencil ended the mesh](bug-empty-piece-under-a-stencil.md)
- [`sk.compat.enable()` fails if Dask has been imported and xarray has not](bug-enable-after-dask-alone.md)
- [A full temporary folder ended a node, and its disk's server with it](bug-full-temporary-folder-ends-a-node.md)
- [A function's `np.seterr` or `MemoryError` ends the mesh](bug-function-ends-the-mesh.md)
- [A function with two results ends the mesh](bug-function-with-two-results.md)
- [A group-by of all dimensions took four times the array on the driver](bug-group-by-spreads-labels-on-the-driver.md)
- [A head that woke alone ended the meshes of the cluster that had replaced it](bug-head-wakes-alone.md)
- [Applying a function opened a closed NetCDF file again, and left it open](bug-held-dataset-left-open.md)
- [The last task of a job array could not open a mesh](bug-last-task-of-a-job-array.md)
- [A long collective in `local_map` is taken for a stuck mesh](bug-long-collective-was-a-false-alarm.md)
- [`to_netcdf` failed if the script's working folder had been deleted](bug-netcdf-from-a-deleted-folder.md)
- [`to_netcdf` from several threads crashes the script](bug-netcdf-writes-from-threads.md)
- [A NetCDF 3 file that is given as an object cannot be read](bug-netcdf3-file-object.md)
- [A NumPy string as a name or a key failed the commit](bug-numpy-strings-as-names.md)
- [A very large save could fail on the limits that `disks://` sets for one person](bug-one-persons-limits-fail-a-large-save.md)
- [pandas's `case_when` raised once a mesh had opened](bug-pandas-case-when-raises.md)
- [A mesh could not queue on Ray beside a placement group that has no cores](bug-ray-group-with-no-cores.md)
- [A mesh never gives way again after one refusal](bug-refusal-ended-the-meshs-thread.md)
- [`to_zarr` of an array and a scalar from one file raises `IndexError`](bug-scalar-beside-an-array.md)
- [The search for open files kept every object alive, and grew with each explanation](bug-search-for-open-files-kept-objects.md)
- [Work on a sound spill disk fails, or passes the limit](bug-shield-failed-sound-work.md)
- [Before Linux 6.15, a cut that heals in time can still end a job](bug-short-cut-on-an-older-kernel.md)
- [A short suspension of a Slurm job ends the mesh](bug-short-suspension-ended-the-job.md)
- [A signal's handler ends the mesh, or Ctrl-C is lost](bug-signal-taken-for-a-fault.md)
- [A slow link is taken for a mesh that is stuck](bug-slow-link-was-a-false-alarm.md)
- [A stand-in disk's server vanished, and the save failed](bug-stand-in-server-vanished.md)
- [Stores with unusual rights, which used to work, were refused](bug-store-refused-unusual-rights.md)
- [A script that is suspended in a request to S3 is told that the store has stopped answering](bug-suspended-driver-blames-the-bucket.md)
- [A template of h5netcdf's is refused once netCDF4 has written the same units in it](bug-template-units-as-characters.md)
- [A difference of a long series took sixteen shards](bug-tiles-of-one-element.md)
- [A drive that was no longer mounted stopped the other drives of its machine](bug-unmounted-drive-stops-its-disk.md)
- [A Dask array cannot be moved to the mesh if a file that it does not read has been replaced](bug-unread-file-stops-a-move.md)
- [A job whose output goes to a pager loses a worker](bug-unread-output-ends-the-mesh.md)

### Other broken promises

- [A file is refused if its appender notes the new step just as it is being opened](bug-appenders-attribute-refused.md)
- [Ctrl-C does not stop a function that waits in an `__enter__`, or keeps trying an import](bug-cancel-waits-for-enter-or-import.md). **Open.**
- [A cancelled Slurm job is submitted again if the controller is slow](bug-cancelled-job-and-slow-controller.md). **Open.**
- [A worker does not know the units that cf-xarray has taught Pint](bug-cf-units-not-imported.md)
- [Ctrl-C loses an array that came from a large `asarray`](bug-ctrl-c-lost-an-asarray.md)
- [A cut during `local_map` is not recovered from](bug-cut-during-local-map.md). **Partly fixed.**
- [A store is not salvaged if its last roster was being changed](bug-cut-short-change-stops-a-salvage.md). **Open.**
- [A pair of disks is refused if one is from between two salvages](bug-disk-from-between-two-salvages.md)
- [One of a pair cannot load, if the other crashes as they take in a disk that cannot write](bug-full-newcomer-and-a-crash-stop-loads.md). **Open.**
- [Reading a huge chunk can pass the limit by one or two chunks](bug-huge-chunk-copied-more-often.md). **Open.**
- [xarray's `interp` takes about 200 MiB a worker that no plan counts](bug-interp-imports-are-not-counted.md). **Open.**
- [A large chunk is refused under a tiny limit](bug-large-chunk-under-a-tiny-limit.md). **Open.**
- [Work on spill passes the limit if the pager is late](bug-late-pager-passes-the-limit.md). **Partly fixed.**
- [An explanation makes a lost roster again](bug-look-remakes-a-roster.md)
- [A few moves still hold two shards](bug-moves-that-still-hold-two-shards.md). **Partly fixed.**
- [A package's object takes its connection for open on a worker](bug-note-of-a-load-is-sent.md)
- [A disk from well before a salvage is taken for another store's](bug-old-disk-shares-no-stamp.md)
- [`z[...] = x` raises if `x` is exactly one chunk](bug-one-chunk-assigned-to-zarr.md). **Open.**
- [A package that notes when it opened is refused](bug-opening-refused-needlessly.md)
- [An option that is named in capitals is taken for a constant](bug-option-in-capitals-taken-for-a-constant.md)
- [Two waiting saves lose their order if a later one is saved and removed](bug-outranked-saves-lose-their-order.md)
- [pandas's warnings can name our wrapper in place of the script](bug-pandas-warnings-name-our-wrapper.md). **Open.**
- [`persist()` runs a chunked function more than once if its result spills](bug-persist-runs-a-chunked-function-again.md)
- [Assigning values at points takes memory for every element](bug-points-take-a-table.md). **Open.**
- [A product computed a formula of flattened maps many times over](bug-product-recomputes-flattened-maps.md). **Partly fixed.**
- [A quantity of the script's own registry is refused, though nothing converts it](bug-quantity-refused-needlessly.md). **Open.**
- [One record on a bad sector took its whole disk out of every listing](bug-record-on-a-bad-sector.md). **Partly fixed.**
- [A repair clears the last roster, and then takes the store for unmounted](bug-repair-misses-the-roster-it-cleared.md)
- [A compiled function with a lookup table is refused](bug-sample-reads-past-a-table.md)
- [A save waits twice for a bucket that fails just after the commit](bug-save-waits-twice-after-its-commit.md). **Open.**
- [A load that meets a throttled bucket has no pin for a while](bug-throttled-load-has-no-pin.md). **Open.**
- [Ranks that take turns at a line with two collectives are refused](bug-turns-at-two-collectives.md). **Open.**
- [A tall QR with many columns passes a tight limit as it spills](bug-wide-block-passes-the-limit.md). **Open.**
- [With two meshes open, `fillna` and `where` fail on the one that is not the default](bug-xarray-scalars-on-the-default-mesh.md). **Open.**
- [The block of rows that a tall QR works on was in no plan](bug-block-of-rows-not-counted.md)
- [Both kinds of store could win the race to found one](bug-both-kinds-won-a-race.md)
- [A file that was given as bytes took four times its size to open](bug-bytes-taken-for-a-name.md)
- [A package's cache is sent without the deque that lists its entries](bug-cache-sent-without-its-order.md)
- [A cancelled Slurm job with a slow epilog was submitted again](bug-cancelled-job-submitted-again.md)
- [A chain of short operations runs into its time limit with nothing checkpointed](bug-chain-missed-the-time-limit.md)
- [A function cannot open a Zarr store while Skerry is xarray's chunk manager](bug-chunk-manager-sent-to-workers.md)
- [The process that clears up after a driver lingered beside a dead store](bug-clean-up-lingers.md)
- [A delayed write under a Dask `Client` kept its arrays until the garbage collector ran](bug-client-keeps-a-delayed-write.md)
- [A colleague's ordinary link stopped my saves and writes, or hid a variable](bug-colleagues-links-refused.md)
- [A first folder that was copied to a new drive dropped its further drives without a word](bug-copied-first-folder-dropped-its-drives.md)
- [A sound disk was given up because 512 workers called it at once](bug-crowd-gives-up-a-disk.md)
- [One Ctrl-C in a hundred was lost in a loop of NumPy's functions](bug-ctrl-c-in-numpys-look-up.md)
- [Ctrl-C in xarray's first import of Dask broke every later `to_netcdf`](bug-ctrl-c-left-half-of-dask.md)
- [Ctrl-C loses a finished array whose file has gone](bug-ctrl-c-replaced-workers.md)
- [The daily reading of every chunk needed one process to last a day](bug-daily-reading-never-came.md)
- [A dry run counts nothing for a delayed NetCDF write](bug-delayed-netcdf-is-not-counted.md)
- [A diagonal stored all of an operand that did not fit](bug-diagonal-stores-its-operand.md)
- [A dry run counted one pass over a file where a writer made several](bug-dry-run-missed-a-writers-passes.md)
- [Each checkpoint left a record in the store for ever](bug-each-checkpoint-left-a-record.md)
- [A save that recovered replaced one that began after it](bug-earlier-save-wins-after-recovery.md)
- [A removed name's empty folder kept a later save from opening as Zarr](bug-empty-folder-kept-a-link-out.md)
- [An enormous length in a header raises OverflowError](bug-enormous-shape.md)
- [An error outlived the elements that had it](bug-error-outlives-its-elements.md)
- [An error that does not come again stops a recovery](bug-error-that-did-not-come-again.md)
- [To explain a delayed NetCDF write took its template away](bug-explaining-undid-a-template.md)
- [A mesh says that it has failed, and then carries on without a recovery](bug-failed-mesh-carries-on-after-a-cancel.md)
- [A node that failed the site's prolog stopped a mesh that should have recovered](bug-failed-prolog-taken-for-a-cancellation.md)
- [A save that failed for want of inodes took the one that was put by](bug-failed-save-took-the-spare-inode.md)
- [A clock that was two minutes fast cleared running saves away](bug-fast-clock-clears-saves.md)
- [`~` refused a DataArray of booleans whose gaps had been filled](bug-filled-booleans-cannot-be-inverted.md)
- [A server's pause while it was asked for its list used up the wait for its next](bug-first-pause-used-up-the-second.md)
- [A store whose founding was cut short was refused, with advice that did not work](bug-founding-could-not-be-begun-again.md)
- [One full disk that had missed some saves stopped all others](bug-full-disk-stops-every-save.md)
- [A full spill disk lets workers grow without bound](bug-full-spill-disk.md)
- [A new HDF5 file whose scale is a half float was taken to have been replaced](bug-half-float-scale-refused.md)
- [A half-upgraded Ray cluster refused a mesh with an internal error](bug-half-upgraded-cluster.md)
- [An open mesh never learnt of hosts that were added to `--head`](bug-heads-added-later.md)
- [A plain redistribution took up to 1.87 shards](bug-huge-pages-in-a-redistribution.md)
- [A time series of spilled maps passed the limit by hundreds of MiB](bug-huge-pages-in-spill.md)
- [`interp` copied both of its tables](bug-interp-copies-its-tables.md)
- [After `.chunk(time=-1)`, `interp` put the whole array on one worker](bug-interp-gathers-one-chunk.md)
- [A join of files is refused for a chunk of our own choosing](bug-join-refused-for-its-chunk.md)
- [A NetCDF reader that was killed had a sound file called damaged](bug-killed-reader-blamed-the-file.md)
- [A recovery late in a job made the next job seem futile](bug-late-recovery-taken-for-futile.md)
- [An array that was loaded before machines were added never asked them](bug-load-never-asks-new-machines.md)
- [A job that is saved and run again has other bits](bug-load-recuts.md)
- [A load waits for a silent disk to time out, if the other copy's disk has just been slow](bug-load-waits-out-a-silent-disk.md)
- [`verify` passed a save that had lost a `zarr.json`](bug-lost-zarr-json-unnoticed.md)
- [On hundreds of workers, small shards passed the memory bound](bug-memory-for-each-link.md)
- [More room could miss the schedule that fits](bug-more-room-missed-the-lean-schedule.md)
- [A reshape, a sort or a roll held over two shards](bug-move-read-as-a-view.md)
- [Under MPI, `spill="$TMPDIR"` spilled into memory](bug-mpi-spills-into-memory.md)
- [The sign of a rolling sum's or a transform's NaN depended on fusion](bug-nan-signs-by-tile.md)
- [`where` gave NaNs of another sign the second time](bug-nan-signs-of-where.md)
- [A nested function that uses Dask is refused](bug-nested-function-that-uses-dask-is-refused.md)
- [Nothing could be removed from a store that had run out of inodes](bug-no-removal-without-inodes.md)
- [Jobs could neither load nor save while two machines were being added](bug-old-list-hides-added-disks.md)
- [One missed call ends the start of a machine that is only slow](bug-one-missed-call-ends-a-slow-start.md)
- [One changed file keeps a whole mesh from recovering](bug-one-source-costs-every-array.md)
- [An open mesh could not save after machines were added to the store](bug-open-mesh-misses-added-disks.md)
- [An array that carries an `OSError` keeps the others from recovering](bug-oserror-blocked-recovery.md)
- [`map_overlap` of a long chunked series fills the driver](bug-overlap-index-on-the-driver.md)
- [What a function printed never reached the log](bug-prints-never-reach-the-log.md)
- [A program that a function started outlives the mesh](bug-programs-outlived-the-mesh.md)
- [A script that a Slurm prologue sourced was given the pilot's arguments](bug-prologue-is-given-arguments.md)
- [A purge of old files cut a disk off from its further drives](bug-purge-took-a-disks-own-files.md)
- [A cut shorter than `--patience` lost the machine after it had healed](bug-ray-gives-up-after-a-short-cut.md)
- [An explained job could make no temporary table beside a database that it only read](bug-read-only-uri-without-temporary-tables.md)
- [After a group-by that imports flox, work is refused where it should spill](bug-refused-beside-a-library.md)
- [A salvage that had been refused held up every later one](bug-refused-salvage-held-up-the-next.md)
- [Repair began minutes late in a large store](bug-repair-begins-late.md)
- [A recovery took more memory than its limit, and blamed a full disk on the sources](bug-replay-forgot-imports-and-blamed-sources.md)
- [A replay is refused under the limit that the job kept](bug-replay-needed-more-memory.md)
- [A save failed at once if a server that it needed was being restarted](bug-restarting-server-fails-a-save.md)
- [A load takes 32 s to fail if three disks are silent while one is being added](bug-rounds-of-lists-add-up.md)
- [A mask of a spilled array kept to the limit only if the pager ran](bug-routing-never-trims-spill.md)
- [Only five of the driver's `AWS_*` variables reached the workers](bug-s3-variables-not-sent.md)
- [A dataset of scalars in a writable Icechunk session was refused](bug-scalars-of-a-writable-session.md)
- [`unique` of a small array held more than its dry run said](bug-scratch-of-a-short-sort.md)
- [A cancelled Slurm job sometimes printed `Terminated` in the notebook](bug-shell-says-terminated.md)
- [A short pause of a disk or of the head failed a save](bug-short-pause-fails-a-save.md)
- [A redistribution just after other work held two shards](bug-spare-pages-in-a-redistribution.md)
- [In a job that had lost a node, the next mesh still set its spares aside](bug-spare-set-aside-twice.md)
- [A mesh that recovers while its spill disk is full never spills again](bug-spill-room-is-measured-once.md)
- [A recovery was now and then refused for want of memory](bug-stacks-kept-arrays-alive.md)
- [A large mesh's load ran a stand-in disk out of open files](bug-stand-in-disk-out-of-files.md)
- [The store did not follow the cluster to its new head](bug-store-stays-with-the-old-head.md)
- [More room can store an array that crowds out the next](bug-stored-array-crowds-out-the-next.md)
- [A submission that timed out left a job behind](bug-submission-that-timed-out.md)
- [A tall matrix is refused on a mesh of one worker](bug-tall-matrix-on-one-worker.md)
- [A partial could have two values, and a maximum the wrong zero](bug-terms-combined-between-workers.md)
- [Among hundreds of workers, a move sent twice the bytes that it must](bug-two-hops-send-more.md)
- [`unique` and `isin` were refused where they should have spilled](bug-unique-refused-to-spill.md)
- [Nothing could be loaded from a bucket that took no writes](bug-unwritable-bucket-could-not-be-loaded.md)
- [A new file with a variable that was never written was taken to have been replaced](bug-unwritten-scalar-refused.md)
- [`verify` exited with 0 for another person's lost save](bug-verify-passed-others-saves-unread.md)
- [`skerry store verify` passed a `file://` URL that had no store](bug-verify-passes-a-missing-url.md)
- [`skerry store` took a head's pause for a missing store](bug-verify-took-a-pause-for-no-store.md)
- [A save that waited for its workers replaced one that began later](bug-waiting-save-lost-its-place.md)
- [The first of each group adds 170 MiB to every worker](bug-workers-import-flox.md)
- [Some operations took memory that no plan counts](bug-workspaces-not-counted.md)
- [A write in other chunks held a second copy](bug-write-in-other-chunks.md)
- [A result was computed again while its write was published](bug-written-result-computed-again.md)
- [Recovery leaves out the sound machines, and keeps the one that is cut off](bug-wrong-machine-left-out.md)
- [`interp` and `compute=False` raise where Dask is not installed](bug-xarray-needs-dask.md)
