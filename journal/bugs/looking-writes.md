# Explaining a job, or a dry run of it, destroys its real output

Kind: lost. State: fixed.

Found by the outside check of 212931b.

## How it showed

`skerry explain job.py` replaced the job's Zarr output with NaN, and a dry run's append lengthened a
real store. A save was really made from an `OrderedDict`, from joblib's processes, or of arrays that
were opened before a dry run's block. The other way round, a real save returned with nothing saved:
in another thread, or after `sk.explain` had left a stand-in in the job's cache. `load()` left zeros
in the user's dataset, `with mesh:` closed the real store, and `setflags` changed the real array.

## Cause

A dry run was a flag of one mesh, or of one thread, that each writer had to remember. Stand-ins
never ended, and shared the real mesh's store.

## Fix

`driver/looks.py` knows which code is within a dry run's block or an explanation, and follows it
into threads, pools and processes. Saves, shares and file writes all ask `check_write`, and writes
in place ask `check_change`. A real mesh is refused within a look, and a dry run outside one. xarray
gets an in-memory overlay of its Zarr target, and never opens a NetCDF one. Stand-ins are closed as
the explanation ends, and what `load()` stored is undone.

A second reading found four more ways. A template of NumPy's or Dask's data still cleared the last
output: always in a dry run's block, and in an explanation until xarray had met one of our arrays. So
a look now has xarray's writers wrapped as it begins, and a block spares whatever exists, and logs
that. A fork server's children had its environment, so they wrote during a look or refused after
one; each is now told as it starts, as is any child of `subprocess`'s, whatever its `env`. And `ds["sst"] -= 1` on a dataset that xarray had chunked left a
stand-in in the user's dataset; while explaining, that now stays in place, on the twin.

A third reading found four more. A child process that had used none of our names had no guard on
xarray, so its template cleared the last output: now `import skerry` sets the guard if `SKERRY_LOOKING`
is set, and a pool's task or a fork server's child brings it along. A zip file was taken for a new
place. Dask's delayed write to an imagined store, computed after the look, returned with nothing
written; it now raises. And a script that made its own input in two steps, or in an empty temporary
file, lost the write; a look may now add to a place that it has itself made, though never clear it.

Python's own writers still destroyed things: a script's `shutil.rmtree(output)`, `open(table, "w")`, `np.save` or zarr's
`mode="w"`. `driver/look_files.py` now has one rule for them: what was there before the look is neither changed nor
removed. An audit hook enforces it, however the function was reached. A hook can only refuse, which would end the
explanation of every script that writes over its last plot, so the usual functions are wrapped to pretend, as are
`netCDF4.Dataset` and `h5py.File`. New files are
real, since C libraries and other programs must be able to read them. An explanation removes them as it ends, each
whole and only if it is just as the look left it. That takes away templates too.

A program that a look starts also inherits a mark in its timer slack, which belongs to the starting thread and
outlasts `env -i`. A Zarr store that cannot make a read-only copy of itself was taken for an empty one, and is now
read through a wrapper. Zarr's event loop belonged to whichever look had started it, even as it served real jobs.
joblib was not followed if the job itself first imported it. A daemon that `skerry explain` had started went on pretending
after the command had ended; it now refuses.

A fourth reading found that pretending had made one thing worse. A job that moved or copied a file to a backup, and then had `cdo`
write over it, lost its only copy, since the backup was pretended or removed. So programs are now started from a thread with a seccomp
filter (`driver/look_programs.py`), and the look's record answers each call that would change a file: a write gets the private copy,
and a removal is only noted. If a program outlives the look, a small process answers its calls until it ends. Landlock was set aside
for this, since it has rules only for what exists: a program could either write over old files in a folder, or make no new one there.

Whatever lay in a folder that the look had made was taken for its own, so its `rmtree` removed what a real job had put there. Now only
what it has made is. An explanation removed a download whose path the job remembered, and the real run failed. A file now stays if it was finished
before anything was pretended, and then read. `Dataset`, `File` and `os.system` are also replaced in the user's modules that have
imported them by name. zarr and fsspec wrote to S3, and are now refused (`driver/look_remote.py`; tried with obstore on an imitation
of S3, and with a stand-in for s3fs).

A fifth reading found more ways through that filter:

- A program that outlasted the look was let do anything, even to a file whose backup had been pretended. It is now refused any change to files
  that are not its own, unless it has left our session, as a daemon does.
- A write through a new hard link, as after `cp -al`, changed the old file. The link first gets a copy of its own.
- `os.posix_spawn`, `os.spawn*` and `multiprocessing.Process` started programs unwatched, and a script's `atexit` functions ran after `skerry explain`'s look had ended.
- `pool.map(os.system, commands)` failed, as the wrapper did not pickle.
- `mv file folder` lost the look's file, since a rename that must not replace anything was pretended to succeed.
- A program that had asked to die with its parent, as Ray's do, died with the look's thread. That thread now waits for its children, and Ray's are not watched.

A sixth reading [found these](../readings/looking-again.md):

- `skerry explain` now has the filter on its own thread, so it also stops C libraries, `os.exec*` and pools' initialisers. The judge is another
  process, since a library may hold the interpreter's lock. What the record within has allowed, it tells that judge by a harmless `open` that the kernel holds.
- A program in a session of its own was taken for a daemon, and let do anything after the look. Now none is, and each is told why on its standard error.
- `ssh`, `sbatch`, `aws` and their like are refused a connection, by name. obstore's and boto3's writes raise.
- A pool's task, a thread or a fork that the look had left unfinished went on to write for real, with made-up zeros. It is now refused old files.
- A cache on disk, such as joblib's, kept zeros for the real run, in `.cache` or because its drafts were renamed unseen. A block left its empty "done" markers.
- Only those files of a download that had been read were kept, so a real run that found the folder summed one month of twelve. Input is now kept whole.
- A forked child that left the block, as by `sys.exit`, ended it for its parent too, whose removals were then real.
- Real writes were swallowed after a look: what was printed, if it had pointed `sys.stdout` at an old file, and what went to a descriptor or a
  `memmap` whose new file it had removed. Printing now goes on in the real file, and a file that is still open for writing stays.
- A NetCDF file that the look had closed kept its number, so a later write through it went to the next file to be opened. It now raises.
- `os.posix_spawn` with a file to open hung for ever, as it keeps the interpreter's lock. It is refused.

It also mended work that had run at 212931b. A job may reopen, consolidate, annotate, rename or remove the store that it has only planned, and
`os.path.exists` in the job's own functions agrees with what was pretended. A small NetCDF input that it makes again goes to a private copy, which it then reads. `np.memmap` with its default mode maps an old file read-only.
`Dataset` and `File` keep their classes, as only their `__init__` is wrapped; a build of netCDF4 whose class cannot be changed still gets a stand-in.

A seventh reading found that two of those fixes lost data:

- A file of text that a block wrote in its own lines was taken for its report, and replaced the last one. But `with sk.Mesh(dry_run=dry), open("results.csv", "w")` then
  emptied the last results, and a list of finished years gained years that were only planned. No narrower rule tells them apart, as the calls are the same. It has been taken out.
- In `skerry explain`, opening a private copy raised an audit event with the old file's name, which was passed on to the judge as allowed. A C library could then
  really write or remove any file that Python had pretended to write, or rename a folder in which `tempfile` had made one.

It found these too:

- joblib really ran all but its first few tasks, twice as many as it has workers. It hands out the rest in callbacks, which a pool's own thread makes, and that
  belongs to no look. Callbacks now take the look with them, as does a generator that is given to a pool of `multiprocessing`.
- `executor.map(os.system, commands)` and `delayed(os.system)` really ran their commands, since the pool's process unpickled the bare function before its look began.
- A look closed its NetCDF files as it ended, even those that were closed already. netCDF4 then closed whichever file had that number, and a real job's
  dataset went on to give the values of the next file to be opened.
- A block's leave to append let it empty a file, by `"a+"` or `truncate`, and add rows to an old table whose header it had only pretended to write again.
- A real mesh within a block found the empty folder of a planned store, which then stayed. And a block removed a parent of that, though the job had asked for it.
- A daemon thread wrote made-up zeros over an old file after the look. `sk.explain` printed its table into an old file at which the job had pointed `sys.stdout`.

An eighth reading mended these:

- A block added planned years to a list of finished ones. Once it has planned a write, what it appends now goes to a private copy, and a list that it has begun in that way is removed.
  The exceptions are `logging`, and the block's own lines between `stats()` and the next planned write. Text is judged at each `write`, since a list is often opened before the job,
  and a table before `stats()`. Bytes and other programs are judged as they open the file, so that an archive is not left with half a member.
  An explanation added to such a list too, if it was still empty, since that was taken for a temporary file.
- The job's `atexit` function ran for real, and after the real run's, so it could write made-up zeros over the result. It is now refused old files, as other unfinished work is.
  The initialiser of a pool of threads is within the look while that is open.
- A task or a thread that a look had left unfinished could still change old files by a program, netCDF4, h5py or xarray, as the wrappers went with the look. They now stay
  while such work runs, and its programs are watched. A daemon's real tasks were taken for its old look's while any other was open, and no longer are.
- `past_reads` wrote zeros to an array's file that had been opened before the look. It is now refused while one is open for writing. They are known by their names, since reading
  the first bytes of each open file would drop SQLite's locks.
- An h5py dataset or group whose `File` had been dropped went on writing to the private copy. HDF5 is now asked for those as the look ends, and their file is closed.
- A refusal in a callback of `multiprocessing` ended the pool's own thread, and hung the job. It is logged.
- `skerry explain` let through the calls of a script that had made itself undumpable. They all fail with `EROFS`.
- A block within an explanation kept its function's frame, and so all its arrays, until the explanation ended. They were then counted as results: 70.5 TiB read, for 35.3.

A ninth reading took up the cases that were left:

- **A table that was open before an explanation** got its zeros. Python's file objects on such descriptors are now found through the collector, and each write is judged
  (`driver/look_handles.py`). Once something has been pretended, the job's lines of text are left out and its other writes refused, while real threads and `logging` go on.
  The guards go on as the explanation begins, since `file.write(total())` looks its method up before any zero is made. A mapping, or a file that netCDF4 or h5py has open, cannot be judged, so
  `past_reads` is refused while there is one, whatever its file's name. An old SQLite database is `query_only` for the time.
- **A block's new note** of planned work stayed. New files of text now have the rule of appended lines. Such a file may be a report, so it is moved to a temporary folder and not removed.
  One that the block has read since is its input, and stays with all that is beside it in a new folder.
- **A mapping of a private copy** swallowed later writes. `mmap.mmap` now gives one that is read-only to arrays, and whose own methods write only while the look is open.
  Putting the real file beneath it as the look ends was set aside, as the look's unfinished threads would then write to that. A duplicate descriptor is made read-only, and standard output goes on in the real file.
- **The initialiser of a pool of processes** now has a look of its own, with a block's rules. Unlike in the earlier attempt, its files of text stay open. A log is really added to, and a private copy raises in a real task.
  If it is refused, a worker of `multiprocessing` fails each task, since its pool would otherwise start new workers for ever.
- **A look that is killed** is now ended by a sweeper: a small process that is started once there is something to remove, and told of each change to the record. It runs the same `Files.end`.
- **Arrow's** `OSFile`, and its writers of Parquet, Feather, ORC, CSV and IPC files, get a private copy, which covers pandas. `write_dataset` is refused an old folder.

A tenth reading [found that those fixes lost real data](../readings/handles-and-buffers.md), and mended these:

- **The sweeper removed the next job's results**, which were empty until flushed, and the input that it had just found. It now spares what has changed since the kill, and what came before any pretence.
  No look removes an empty file, or moves a note, that any process has open for writing. Over NFS the kernel will not say, so only the sweeper's test of the time holds there.
- **A refusal spoilt the real contents of an open file.** A compressor is now judged only at its top, and a zip file may write its list of members. A PDF is not judged, so `past_reads` is refused while one is open.
- **A refused statement rolled back real rows**, or left a transaction open that swallowed a later `CREATE TABLE`. An authoriser now ignores the job's rollback of a real transaction, and replaces any that the user had set on it.
  A connection that another thread opens in the look is made shareable, or it would stay read-only.
- A note was moved out of a new folder of input whose other files the block had read. Arrow wrote over a file that was named by `~` or `file://`. A real task could not print, if its pool's initialiser had pointed `sys.stdout` at an old file.

An eleventh reading found that the guard on SQLite lost more than it saved, and it has been cut down:

- **Waiting rows were lost** if the job closed their connection, or said `BEGIN` after a failed commit. The look's authoriser also replaced the user's, and could stay behind to ignore real rollbacks.
  That authoriser is gone. `sk.explain` is refused before its job begins if a connection that it guards has changes that are not committed. A transaction that has only read is no obstacle.
  So is its task in a pool's process that has such a connection.
- **A query whose rows were still being read** was aborted, since running `PRAGMA query_only` expires every statement. The pragma is now only compiled, by `EXPLAIN`, which sets it and expires nothing.
- **A job that connected by a `file:` URI, or by a `connect` that it had imported by name,** could change an old database until its first pretence. Those connections are now read-only too.

**A streamed `tar` archive**, such as `"w|gz"`, and an open member of a zip file got an explanation's zeros, since they kept them until the look had ended. They are now judged at their top, as other compressors are, and may write their endings.

**The methods of Arrow's own file systems**, such as `S3FileSystem.delete_dir`, really changed an object store in any look, and local files outside `skerry explain`. Their class is compiled and refuses `setattr`,
so they are now wrapped in its dictionary, which also reaches the objects that were made before the look. They are refused any remote change, and any change to a local file that is not known to be the look's own,
such as a single part that `write_dataset` has made.

[**The search for open files kept every object alive**](search-for-open-files-kept-objects.md) until the next full collection, in a cycle through `itertools.tee`. The next search went through that too, so each took more time and memory than the last:
a run of the tests reached 12 GB. It now uses a list, which it empties.

Still open, each with what was tried and whether a fix is left to try:

- **A block's new file of text that only a program reads** is moved away as a note, so a real run that remembers it fails. The filter does not see reads. Nothing was tried.
- **Another writer that keeps state**, as those of PDF and zip files do, may be left unable to finish a file that was open before the explanation, if one of its writes is refused.
- **Other C libraries in `sk.explain` and in a block**, and SQLite in a block or through a connection that threads share. A filter cannot be lifted, and would leave the user's process for ever without `sudo` and dependent on a judge.
  A block has no other thread to run in. Running `sk.explain`'s function in one was tried: `signal.signal`, an open SQLite connection and thread-local
  data all failed in it. Tracing the calling thread with `ptrace`, which can be lifted, was tried in a prototype. It stopped the case's `unlink`. But Arrow's `write_dataset` still replaced
  an old file, from threads that were already running and that real jobs share, and a `stat` took 35 times as long. It was left out.
  *A fix is left to try, in part:* that tracer, for libraries that write in the calling thread. None is known for a library's own threads, but to wrap each library.
- **A method of Arrow's file systems that was looked up before the look**, as by `remove = system.delete_dir`, is the bare one. So is any that compiled code calls. *No fix is known,* as the kernel sees only bytes that go to a server.
- **A server that was already running.** All that the look does is send it bytes, and a job cannot be told from a question, such as a read of the job's input.
  Refusing all would stop every read of a remote archive. Taking each Python that starts beneath a process with an open look to be within it would refuse real jobs
  that run beside a notebook, and miss every server that is not our child. So only the usual clients are refused.
  Sending the look with the tasks of Dask's `Client.submit` and `map` was tried. Those then pretended, but `delayed(...).compute()` and `Client.run` still removed the file, and a real task with the key of a pretended one
  was never run, which is a new lost write. It was left out. *No general fix is possible:* `test_what_a_real_job_has_put_in_the_looks_folder_is_spared` sends a waiting shell a command
  from a look just as the case does, and needs it to be obeyed. Only wrappers of single clients are left.
- **A server that a look starts cannot change old files for a real job.** Its case and that of the job left under `setsid` make the same calls in the same
  order, a shell that is given a command after the look, and ask for opposite outcomes. The one that loses no data was chosen. Pools of
  `concurrent.futures`, `multiprocessing` and joblib are not affected, since the look goes with each task.
- Programs are unwatched before Linux 5.9, and outside `skerry explain` if `os.exec*`, Ray, a C library or a spawned child that has not imported Skerry starts them.
  Where Yama forbids reading another's memory, a judge in another process sees only the calls of `skerry explain` itself. A program that
  the look has started is unwatched if it makes itself undumpable, as `ssh-agent` does. If the judge is killed, the script's writes fail. Changes of modes and times are real.
- **Some notes of work that was only planned.** A block's new files of bytes stay, since a download or a plot is written in the same way. So do those of a child process, of a C library, of an import and of `tempfile`.
  A block's own lines really write after `stats()`, as does a descriptor or a file of bytes that was opened before the first planned write. A job that resumes from such notes skips work.
  A block's table of sizes is made by the same calls in the same order. Telling them apart by whose lines make the calls was tried for reports, and lost data. *No fix is left* but a way for the user to say which is meant.
- **A look that is killed along with its sweeper**, as by Slurm or a loss of power, leaves its new files. A file that it was still writing stays in any case, and another job can see them all while it runs.
  Making a planned store's folder only when a program tries to change it was tried, and `rm -r stage.zarr` then failed, as it first asks what is there. Making it only if the command names it
  passed the tests, but `mv *.zarr final` failed. *No fix is left,* as other programs must be able to see new files.
- **A daemon thread** that a look has started may be a server for real jobs, and so can change old files afterwards, unless the look made up zeros. So can
  an asyncio task. What an unfinished thread or generator of joblib's gives to a pool after the look is real too, as is what a late callback does by a program or a C library, as are the `atexit` functions of packages and of modules that it imports, outside `skerry explain`.
  Refusing old files to every daemon was tried. A job that keeps one thread to write its results then hung in its real run, as that thread died of the refusal.
  Refusing them only until the thread has taken something from a queue or a socket was tried too, with a profile hook. That stopped a thread like the case's. But three of six servers died of it
  (an event with a dict, `iter(queue.get, None)` and polling), and what the look had left in a queue was still really written.
  *No fix can serve both:* the case and `test_but_a_daemon_thread_and_a_pool_go_on_to_real_work` each wait for an event and then change an old file, and ask for opposite outcomes.
- **A file that was open for writing before the look** is really written to by a block, whose table of sizes it usually is, and by an explanation until that has pretended something or after it has ended.
  So it is through its descriptor, or a method for bytes that was looked up before the look. Swapping descriptors for copies would swallow the writes of real threads and logs, as descriptors belong to the whole process.
- A real run that has cached the name of a folder that its explanation made finds it gone. Keeping it would break the promise that an explanation leaves nothing.
- A block that reopens an old store that it has planned to replace finds the old one, since its own code may want the last output's values. An explanation finds the planned one.

## Cost

New refusals: writing or changing a real array inside a dry run's block, and writing a dry run's
array outside one. While a look is open, `Thread.start`, the pools' `submit` and `add_done_callback` are wrapped, and
`SKERRY_LOOKING` is set for child processes. xarray stays wrapped after a look. In a dry run's block, NumPy's
data no longer replaces or changes a file through xarray: a table that an earlier block began is left
as it is, with a line in the log. A process that was started during a look, even by another thread, is
refused such a write, and loads the whole library at `import skerry`.

`open`, those two classes and a dozen functions of `os` are wrapped while a look is open, and the audit hook stays for the life of the process. `os.open`,
`os.truncate` and `np.memmap` may not write to an old file in a look, nor may a child process. A file that an explanation has opened
for writing is closed as it ends, and what it has made is gone, unless that was its input.
A report that a block writes over the last one is left out too, with a line in the log: nothing tells it from the job's output.

In a block, a file that is opened with `"a+"` is a private copy, and `truncate` on an old one that is opened with `"a"` is refused.

A table that a block adds to after a planned write is left as it is, with a line in the log, if it has not asked for `stats()` or does so through a function. So is a log
that is written by `print`. `past_reads` is refused while an array's file is open for writing, even if the job only reads it.
An exit function that a job registers only once, and first in a look, is refused old files even after a real run.

What a C library or a pool has put in the look's folder is removed only in pretence.

A helper that a look starts, and that a real job goes on using, gets `EROFS` for old files. A look cannot fetch its input by `scp` or `aws`.
`skerry explain` starts one more small process, which takes about 0.1 s, and its script cannot use `sudo`.
A program that a look starts cannot gain privileges, as `sudo` does, and waits for the driver at each change of a file. A look refuses
even a new remote place to zarr, fsspec, obstore and boto3, unless xarray is writing it.

While an old file is open for writing, `sk.explain` goes twice through the collector's objects, which took about 0.05 s in all with pandas and xarray loaded. What its job prints to such a file after a pretence is left out, with a line in the log.
`past_reads` is refused while any old file is mapped for writing, even if the job only reads it. A job that writes to an old SQLite database raises under `sk.explain`.
Any job is refused there, even one that never uses the database, while this thread has changes to one that are not committed.
A new report of text that a block writes after a planned write is moved away, unless its own lines write it after `stats()`. An array on an `mmap` of an old file is read-only in a look.
An old file that a pool's initialiser opens for writing is closed as that returns, unless it is text. A look that has something to remove starts one more small process, in about 20 ms.

## Tests

`tests/tools/test_looks.py`, `test_look_files.py`, `test_look_handles.py` and `test_look_remote.py`; the cases on looks in `tests/tools/cases_explained_*.py` and `cases_dry_run_blocks.py`;
`explaining_a_script_leaves_its_last_output_alone`, `a_dry_run_appends_nothing` and `another_client_of_s3_deletes_nothing_in_a_look` in
`tests/io/formats/cases_files.py`.
Expected to fail, in `tests/tools/cases_explained_*.py` and `cases_dry_run_blocks.py`: `a_block_leaves_no_note_in_bytes_that_planned_work_is_finished`, `a_block_adds_no_planned_year_to_a_list_that_was_open_before_it`,
`a_c_library_that_is_not_wrapped_changes_nothing_in_a_look`,
`a_job_that_a_look_hands_to_a_running_server_writes_nothing`, `a_server_that_a_look_has_started_may_write_for_a_real_job`,
`a_daemon_thread_that_a_look_leaves_unfinished_changes_nothing`, `a_report_that_a_block_writes_replaces_the_last_one`,
`a_new_text_file_that_a_blocks_program_reads_is_there_for_the_real_run`,
`a_folder_that_an_explained_job_remembers_is_there_for_the_real_run` and
`a_block_that_has_planned_to_replace_a_store_finds_the_new_one`.
In `tests/io/formats/cases_files.py`: `a_method_of_arrows_that_was_looked_up_before_a_look_deletes_nothing`.

## How it was closed

An explanation now runs in [the kernel's sandbox](../sandbox.md), and the imitation that is described above has gone. In a block a write raises, so no note follows it,
and nothing pretends, so no write is swallowed. The user's own code in a block really runs.
