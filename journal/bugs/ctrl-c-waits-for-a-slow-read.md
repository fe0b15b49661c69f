# Ctrl-C does not stop a read of small chunks from a slow server

Kind: promise. State: open.

Found by a model tester who wrote none of the library, at bb67c6d8. No fix has been tried yet.

## `ctrl_c_does_not_stop_a_read_of_small_chunks_from_a_slow_server`

Plain use: an analyst reads an archive of small chunks from a server that takes a second for each, and presses Ctrl-C. An earlier result of a function is still alive.

Expected the mesh to be ready for the next line. The worker went on fetching, and after 10 s the next line raised `MeshError`: "the workers have not yet left the work that was cancelled". With no such result the workers are replaced. A record showed both, with a bucket that lagged. It failed in every run.

Cause, from reading: `Unread._decode` in io/formats/reading/blocks.py looks for a cancellation only between blocks, which are counted in bytes, and so may have thousands of small chunks.

The case is in `tests/io/formats/cases_slow_server.py`.
