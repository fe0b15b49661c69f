# An element of a function's result changes from one read to the next

Kind: wrong. State: fixed.

Found by the outside check of 212931b.

## How it showed

`float(y[0, 0])` was 1.0 and then 2.0, after a file that the function reads had changed.

## Cause

A result that is not stored is computed by each read. Two runs were compared only within one read.

## Fix

Every cell of a result that is not stored has a checksum on the driver; see [checksums-of-functions.md](../checksums-of-functions.md). Both known bugs below now pass, and
`tests/api/test_files_read.py` has become `tests/api/test_checksums.py`. The rest of this entry is the first fix, which that replaced.

## The first fix

A worker keeps the digests of the blocks that it rechecks, and a later run on the same block must match. It
also keeps the operands of the first such block, and runs the function on them again at each later read, as
that may cut its blocks in another way.

If the function is called for each line, the last 8,192 lines of those blocks have digests too, which hold however blocks are cut.
So do the last 8,192 lines, of any block, during which Python has reported a connection, a request by HTTP, a program, the opening of an SQLite database or a folder's listing.

It also notes the files that the function opens through Python, and refuses a later read if one has other contents. If the kernel
counts reads during a call, a few such calls are rehearsed in a fork, which shows the files that are read in C, as by NetCDF.

It notes whether a file was there, if the user's own code looked for it or tried to open it, and refuses a later read if that has changed. `os.stat` has no audit event, so it is wrapped during the call.
That at first refused a function that kept a log, a cache, a lock or a folder of its own, once another worker had made it. A worker cannot tell that from the script's doing, so a look does not count if the
code that looks also names a way to make files, such as `np.save` or `mkdir`. If another of the user's functions makes the file, the read is still refused.

What is left: a change in anything else, such as a server, a folder's listing or the presence of a file that such code looks for, or in a file that only other blocks read in C, that touches neither that
block nor a block or a line with a digest. That takes a line that asks in C or over a connection that it already had, or more than 8,192 that ask. Also left are a worker that has been replaced,
and a ufunc made from Python code. Any line of a result may depend on such a thing, and only computing it shows that. So a worker must keep something for every line that was
read, which breaks the bound on memory, or compute all that was read before at each later read, which for one element of a 3 TB result is the whole job. Watching listings would refuse
a script that writes its results beside the files that its function globs. Refusing every second read of a function that uses the network would stop one that fetches a table which never changes.
Larger tables would only move the limit, so no fix is left to try for this.

For the needless refusal, where a helper makes the file on another worker, we tried letting a look pass if a function that its code names can make files. The refusal went. But a function that looked for a correction,
and also had a helper for its log, then gave 10777 and 10778 for one element, where it is refused today. So that was left out. Workers could tell one another which files the function has made,
but that needs a new message, and would miss those made in C or by another program. We have not tried it, as the refusal is safe and names its remedy.

## Cost

Up to about 11 MiB on each worker, a digest of each rechecked block, of its lines if they are at most 1,024, and of each line that asks, and one more block for each later read. A changed file is
refused even if the change would not have mattered, and one of over 1 MiB even if it was only written again. A file that the function looked for may not be made or removed between reads. The worker gains
an audit hook, whose cost we have not measured. A function that reads files has about four more blocks computed on each worker, in a fork and for at most
10 s each, and one more for each block that reads a new file in C, up to 256 files.

## Tests

`tests/api/cases_values.py`: `one_element_read_twice_has_one_value`. `tests/shipping/cases_changing_inputs.py`:
`change_that_spares_the_first_block_is_noticed`, `file_that_is_written_again_as_it_was_is_no_change`, `change_that_is_read_in_c_and_spares_the_first_block_is_noticed`,
`change_that_is_in_no_file_and_spares_the_first_block_is_noticed`, `change_that_is_in_no_file_is_noticed_after_a_large_read`, `change_in_a_server_is_noticed_after_a_large_read`, and as known bugs, `change_in_a_server_is_noticed_if_every_line_has_asked_it` and `file_that_a_helper_makes_on_another_worker_is_no_change`. `tests/api/test_files_read.py`.
