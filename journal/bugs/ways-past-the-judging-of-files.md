# Eleven ways past the judging of a function's files

Kind: wrong. State: fixed.

Found by a model tester who wrote none of the library.

## How they showed, and why

Most gave 3, 3 and 3 with no error, where a script had changed an input between three calls and NumPy gave 1, 2 and 3.

| The function | Why it was missed |
|---|---|
| Ran a program in a linked folder | `chdir` was not watched |
| Used a table that its declared module had mapped | No call named the file |
| Asked a server on a connection that fsspec had kept | Only `connect` was watched |
| Failed to remove a folder, and then read from it | The watcher took the removal for done |
| Used a pool that a `local_map` had started | That pool had no filter |
| Tested a flag that was set after a cancellation | It was taken for one that the function had waited for |
| Counted files, and was persisted late | `persist()` excused the folder's last change |
| Ran a program in a container | Its path was looked up among other mounts |
| Ran a file named `__init__.py` | That name was passed over |
| Listed the script's folder | That was taken for an import |
| Ran an unreadable program through joblib | No audit event told of it |

## The fix

[The judging of files is deleted](../files-of-functions.md#one-bit-and-no-history), where its cost is recorded. By default the function is refused, and with `pure=False` it runs at its call, unwatched.

## Tests

`tests/shipping/cases_outside.py` has each both ways, and `cases_left_open.py` has what unwatched code leaves open.
