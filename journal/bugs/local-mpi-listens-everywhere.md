# A local mesh under MPI listens on every interface

Kind: security. State: open.

Found by a model tester.

## How it showed

The kernel's table has two wide listeners.

## Cause

Open MPI's launcher binds every address.

## What has been tried

With Open MPI 5.0.11, `prte_if_include lo` changes nothing. With `oob ^tcp`, or with IPv4 turned off, the launcher starts no rank.

## Tests

`local_mesh_under_mpi_listens_on_every_interface`.
