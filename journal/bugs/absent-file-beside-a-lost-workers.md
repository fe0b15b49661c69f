# A replay that asks for an absent file beside a lost worker's is refused

Kind: promise. State: fixed.

Found by a model tester who wrote none of the library, in the world `standins` of `tests/history`, with seed 110204.

## How it shows, and why

A function makes a file in a folder, and asks whether another is there, which never is. A worker is lost, and the replay is refused. It was answered at 12385896.
Only the folder's time dates an absence. The lost worker's file has moved that, and [its log has gone with it](lost-workers-files-refuse-the-replay.md).

## The fix

To excuse the absence would hide a file that the script had deleted after the call. So before a function first changes a folder, the watcher sends the driver that folder's ctime and the checksums of its names.
If the ctime is older than the call, those are the names that it had at the call, whatever has happened since.

The message goes on the worker's own link to its agent, ahead of the change, and nothing waits for an answer. If it is lost with the machine, or the folder has 10,000 entries, the replay is refused as before.
A report of every change was not built. It gives the ctime before a change but not the one after, so a deletion by the script could hide behind the lost worker's last.

All that has been deleted. Such a function now takes [`pure=False`](../files-of-functions.md#one-bit-and-no-history), and is not watched.

## Tests

`function_that_asks_for_an_absent_file_beside_its_own_outlives_a_worker` and `file_that_the_script_deletes_after_the_call_is_still_seen`
