# A mesh under MPI could not recover in a removed folder

Kind: promise. State: fixed.

Found by a model tester.

## How it showed

Once the script's current folder was gone, a lost worker failed the mesh.

## Cause

`mpiexec` ends if it has no current folder.

## Fix

It is then started in `/`.

## Tests

`tests/net/cases_folders.py`: `mesh_under_mpi_recovers_once_the_current_folder_is_removed`.
