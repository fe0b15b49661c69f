"""Refusing a lazy function that touches anything outside: a file, a server or a program.

Such a function runs late, and perhaps again, so it could meet another state than that of its call.
The kernel tells a worker's `watcher` of each use, which is denied unless it is of the packages' own
`places`. What unwatched code has left open is among the `leftovers`, and counts as a touch too.
The `trials` for dtypes run in the script, and may write nothing. See journal/files-of-functions.md.
"""
