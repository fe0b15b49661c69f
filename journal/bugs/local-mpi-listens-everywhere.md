# A local mesh under MPI listens on every interface

Kind: security. State: fixed.

Found by a model tester.

## How it showed

The kernel's table has two wide listeners.

## Cause

Open MPI's launcher binds every address.

## What has been tried

With Open MPI 5.0.11, `prte_if_include lo` changes nothing. With `oob ^tcp`, or with IPv4 turned off, the launcher starts no rank.

## The fix

The launcher is started, and MPI is initialised, on a thread whose calls of `bind` the kernel holds (`system/loopback.py`). The worker changes a wildcard address to loopback's and lets the call go on, so no port is ever open more widely.
That also covers the ranks' own listeners between stand-in machines. `MPI_Init_thread` is called through ctypes, so that the answering thread can run. Where the kernel will not do this, as before Linux 5.5, a local mesh under MPI is refused.
A network namespace would not have done: the workers reach the launcher over the machine's own loopback.

## Tests

`local_mesh_under_mpi_listens_on_every_interface`.
Siblings are in `tests/net/test_mpi_on_loopback.py`.
