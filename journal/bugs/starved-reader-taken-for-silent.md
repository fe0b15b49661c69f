# A reader that waited for a core was taken for a silent file

Kind: promise. State: fixed.

Found by reading the code, after `test_a_slow_file_that_keeps_answering_is_not_given_up` had failed once under load. Its output was not kept, so this may not be that failure's cause.

## Cause

An opening counted as alive only while some clock of processor time moved. That of a process which is ready to run, and is not run, stands still. The test allows 3 s.

A wrong guess was that a short run can be charged no time on a virtual machine. In 280 looks at a reader that woke twice between them, the least was 58 microseconds.

## Fix

A reader process that is ready to run counts as alive, as a worker does.

## Another test that failed once

`a_prologue_sources_a_script` demanded that opening a mesh print nothing. A mesh rightly says that it is waiting once Slurm has taken 1.5 s. Thirty starts beside 8 to 48 busy loops on two cores did not
show that, but a controller that was paused for 4 s did, and so did an unrelated run. The test now allows that line, and no other.

## Tests

`test_a_file_is_not_given_up_while_its_reader_waits_for_a_core` in `tests/driver/recovery/test_waiting.py`.
