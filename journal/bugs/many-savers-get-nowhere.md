# Many scripts that save to one slow shared folder get nowhere

Kind: hang. State: open.

Found by a model tester who wrote none of the library, at bb67c6d8. No fix has been tried yet.

## `sixteen_scripts_that_save_to_one_shared_folder_get_nowhere`

Plain use of a store on a file server: sixteen scripts each save ten numbers under a name of their own, at the same moment, as the tasks of a job array do. Making or removing a folder takes 8 ms. A preloaded library adds that delay, and changes nothing else. No real NFS server was tried.

Expected all the saves to return within a minute. They take a few seconds in all if the scripts take turns, as they do in the control. Got none, and no error, in 3 runs of 3. Of 24 scripts on two cores, 7 had saved after 300 s. With a delay of 2 ms, 10 of 40 had saved after 60 s. With none, on a busy local disk, the median save took 9 s among 40 scripts, and 65 s among 64 on three cores.

Cause, from reading: `Folder._take_turn` in io/store/disks/volume.py. Every writer that sees an empty `writers` folder makes an entry, and all who then see another's withdraw. Nothing breaks the tie, and the pause stays at 1 to 4 ms, so they keep colliding. Each new entry counts as progress, so the limit of 20 s is never reached.

The case is in `tests/io/store/cases_many_savers.py`.
