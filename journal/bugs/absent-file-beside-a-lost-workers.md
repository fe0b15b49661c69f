# A replay that asks for an absent file beside a lost worker's is refused

Kind: promise. State: open.

Found by a model tester who wrote none of the library, in the world `standins` of `tests/history`, with seed 110204.

## How it shows, and why

A function makes a file in a folder, and asks whether another is there, which never is. A worker is lost, and the replay is refused. It was answered at 12385896.
Only the folder's time dates an absence. The lost worker's file has moved that, and [its log has gone with it](lost-workers-files-refuse-the-replay.md).

## The fix

None. To excuse the absence would hide a file that the script had deleted after the call. Workers would have to report each change before they make it.
The episode `function_that_catches_everything` raises this alarm whenever it draws a kill.

## Tests

`function_that_asks_for_an_absent_file_beside_its_own_outlives_a_worker`
