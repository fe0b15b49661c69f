# A function that writes its scratch file on a thread is refused

Kind: promise. State: open.

Found by a model tester who wrote none of the library.

## How it showed, and why

A function whose own thread wrote a NetCDF scratch file was told that the file had changed. 444eece ran it, so this is a regression.
`may_have_made` in shipping/checks/opened_files.py counts only the bytes that the block's own thread wrote.

No fix has been tried. To count the whole process's bytes would count the worker's own writes too, and so let [a rewritten input pass for scratch](file-rewritten-during-every-block.md), which gives a wrong answer.

## Still failing

`function_may_write_its_scratch_file_on_a_thread`, in `tests/shipping/cases_scratch.py`.
