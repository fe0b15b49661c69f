"""Refusing a function's result if it has read anything that has changed since it was applied.

The kernel tells a worker's `watcher` of each path that is used while a block runs, in any language
and by any program. Its `log` notes the version that was found, and since when that has been there.
The driver's `history` compares those times with the `moment` of the call.
See journal/files-of-functions.md.
"""
