"""Checking a user's function by what it returns for real data.

- Every block passes an observer on its worker (`worker.observing`), which keeps evidence of it.
- In the `audit`, the script's own process computes some of those blocks again, and compares.
- If a result is not stored whole, `checksums` hold each later computation to the first.
- `files` refuses a lazy function that touches a file, a server or a program.

The driver judges the evidence before anyone sees a result; see `driver.verdicts`.
"""
