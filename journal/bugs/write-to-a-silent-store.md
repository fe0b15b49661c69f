# A write to a store or a file system that had stopped answering was late to raise, or never did

Kind: hang. State: fixed.

Found by the outside check of 212931b.

## How it showed

With a silent object store, the mesh failed at 16 s, and the driver then cleared up in the same store, for 103 s in all.
On a frozen file system the write waited for the thaw, and so did Ctrl-C in `to_netcdf`.

## Cause

The driver's waits for a user's store had no deadline. No call to a file system can be cancelled, and a thread that was
simply given up would publish at the thaw, after its write had raised.

## Fix

Requests to an object store have a deadline of 20 s. After an error, the driver waits for clearing up only until that has made
no progress for 5 s.

Each step that changes a Zarr store, and the whole of a NetCDF write, is an *errand* on a thread (`io/formats/errands.py`).
It is given up if the file system has not answered a trivial call for 20 s, and the thread is idle. So a long sync is not
taken for a hang. An errand that has been given up cannot begin to publish. One that had begun keeps its claim, and finishes at the
thaw, which the error says. Clearing up waits for it. That also replaces the holding back of signals, which land on no such thread.

Four faults of errands were found afterwards. One that waited for a block to be put into NetCDF woke every second, and so was never idle: it is now the
putting thread that is watched (`errands.aside`). Ctrl-C in `to_netcdf(compute=False)` raised, and yet left the blank template in place of the old file, which
now comes back. Dask's part of a write went on after Ctrl-C. And a write from within h5py's `visit` waited for ever for h5py's lock, so
it stays on the caller's thread, as one under the mesh's lock does. So does a write from under the `lock=` with which one of its variables was opened.

It does not cover a library that keeps Python's lock while it hangs, as h5py may.

xarray writes NumPy's variables one after another and calls nothing of ours. So its `ArrayWriter.add` is wrapped, to raise once the errand has been given up.
That took `MOST_PATCHES` from 50 to 51.

## Cost

A thread for each step. With the other changes to publishing, a tiny Zarr write of five variables took 107 to 123 ms, against 90 to 100, on a busy machine.
Litter may stay in a store that was silent. A NetCDF write that was left behind keeps HDF5's lock
until the thaw. Ctrl-C cannot stop xarray within one of NumPy's variables. It waits for that for up to 15 s, and it then goes on into a draft
that is never published. While a template takes an old file's place, it waits until that is made.

## Tests

`tests/io/formats/cases_files.py`: `a_write_to_a_silent_object_store_raises_within_30_s`. `tests/io/cases_disks.py`:
`a_write_to_a_frozen_file_system_raises_within_30_s`, `ctrl_c_ends_a_netcdf_write_to_a_frozen_file_system`,
`a_file_system_that_freezes_during_a_write_leaves_the_old_values_or_the_new`, `a_file_system_that_freezes_as_netcdf_takes_the_values_is_given_up`.
`tests/io/formats/test_crossed_writes.py`: `test_ctrl_c_as_a_template_is_made_brings_the_old_file_back`,
`test_ctrl_c_stops_dasks_part_of_a_netcdf_write`, `test_netcdf_is_written_while_h5py_visits_a_file`.
`tests/io/formats/test_leftovers.py`: `test_a_netcdf_write_may_need_a_lock_that_its_caller_holds`. `tests/io/formats/cases_writes.py`:
`ctrl_c_stops_a_netcdf_write_between_numpy_variables`, and `a_write_to_a_file_that_hangs_in_a_folder_that_answers_raises`. `tests/io/formats/test_hung_files.py`.

## One file that hangs while its folder answers

At first that was waited for, since nothing told it from the long sync of a large file. Each call that opens, fills, copies, syncs or closes one of the write's files now says
how many bytes it may move (`publish_steps.moving`). The errand is given up if no thread in such a call has run for 20 s, and 1 s more for each MiB. A sync within another such block counts twice.

Considered, and not built:

- *A flat 20 s.* A bucket that is mounted by FUSE uploads a whole file within one `close` or `fsync`, so a large write there could never succeed. The price of the allowance is that a hang in the sync of a large file is told much later than 30 s.
- *Any idleness of the errand's thread.* It also waits for Dask, for the mesh's lock and for its sources, each for any time.
- *A probe that syncs the file.* It could take a failed write's error away from the real sync.

A hang that begins while the library is writing a header, between two of those calls, is still waited for until the folder falls silent too. All this was tested with stand-ins for the calls, and on no real Lustre or FUSE.

A model tester then had a sound write given up, as it waited for xarray's lock behind another thread's long compression. That lock has no owner to ask. So time does not count while it is held and the process is busy.
A hang under that lock is therefore told only once the script's other threads rest. `tests/io/formats/cases_appended_numbers.py`: `a_netcdf_write_waits_for_another_threads_long_write`.
