# A remote or silent file could hold a script, or end its mesh

Kind: hang. State: fixed.

Found by a model tester of 444eece.

## How it showed

A loop over remote files stopped at the sixtieth. A silent server held the script for five minutes, and failed reads from others. One silent file among many ended the mesh.

## Cause

asyncio's copies of our context kept files alive, and fsspec's thread then closed them. fsspec's polling passed for progress. All stores shared one pool, which Python joins. Workers read headers with no limit of time or size.

## Fix

The context holds a scope weakly. Polling does not count, and requests from within h5py have their own limit. Each array has its own daemon threads. Headers are read under `unless_silent`, up to 4 MiB for each worker.

The reader process also refuses a thread that was given up, and counts as alive while it waits for a core.

## Cost

Threads are started as they are needed. Files past those 4 MiB are opened by the script.

## Tests

- `a_loop_over_remote_netcdf_files_does_not_deadlock`
- `a_script_ends_after_it_has_given_up_on_a_silent_web_server`
- `silent_server_of_a_netcdf_file_is_not_given_up`
- `silent_server_fails_later_reads_from_a_sound_one`
- `one_silent_file_among_many_spares_the_mesh`
- `opening_many_files_with_long_coordinates_keeps_to_the_memory_limit`
