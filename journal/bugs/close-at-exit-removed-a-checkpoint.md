# Closing a mesh at exit removed a failed script's checkpoint

Kind: promise. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed, and why

With `atexit.register(mesh.close)`, a script that failed had to start again from nothing. `Mesh._end` asked `sys.exc_info()`, which is empty by then.

## Fix

Python does not tell such a handler the script's status, so a close at exit keeps the checkpoint, as leaving the mesh open does. The cost is that it stays after a success too.

## Tests

`tests/driver/recovery/cases_closing_at_exit.py`.

## In an excepthook

A model developer followed up a lead that `sys.excepthook` has the same gap. Python sets `sys.last_value` before it calls that, so a mesh now heeds it, except at a prompt or in a notebook, which outlive their errors.
A model tester found that an error from before the mesh then kept every checkpoint, as under pytest. It is now heeded only if it is newer: `finished_job_leaves_no_checkpoint_after_an_earlier_error`.

`close_in_an_excepthook_keeps_the_checkpoint` and `close_at_a_prompt_removes_the_checkpoint_despite_an_earlier_error`.

## Through an ExitStack

`exit_stack_that_an_excepthook_closes_keeps_the_checkpoint`, which a model tester found. `__exit__` is told that there was no error. The first fix overruled that, and so kept the checkpoints of blocks that had ended well.
It now heeds an error just as `close()` does, only if that is newer than the mesh. The cost is that a block keeps its checkpoint if a library such as Tk has reported an error during it.
