# Workers ignored the script's `tempfile.tempdir`

Kind: wrong. State: fixed.

Found by a tester of the core.

## How it showed

The script set `tempfile.tempdir`. On a worker its function saw another value, and made its temporary files elsewhere.

## Cause

The standard library's globals are not sent, as most of them describe a process. This one is both a setting and the place where `tempfile` notes the machine's own folder.

## Fix

It goes with each function, unless it is the folder that the driver would have had anyway. A worker that cannot write there keeps its own, as it does for a `HOME` that it lacks,
so that a script with a folder on its own disk still runs on a cluster.

## Tests

`tests/api/test_held_objects.py` ("temporary files").
