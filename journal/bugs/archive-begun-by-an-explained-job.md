# An archive that an explained job began got its zeros

Kind: lost. State: fixed.

Found by a tester of the fixes to looks.

## How it showed

A zip file was open, and an explained job added to it with `with archive.open(name, "w")`, reading a value inside. A compressed member really got the zeros, and a stored one a bad CRC.
So did a file that was open, if the job began a `tar` archive in it. That broke P42. It was right at e7555b1, and 212931b has it too.

## Cause

[A member or a stream that was open before the look](looking-writes.md) is judged at its top, and may write its ending, which holds only true data. But every `close` of one was let through.
One that the job had opened itself was not judged at its top, so its ending held the zeros.

## Fix

`is_ending_an_archive` lets a member or a stream end only if it has the look's guard.

## Cost

As at e7555b1, a job that closes a `tar` archive that is not streamed is refused the blocks that end it. Its members can still be read.

## Tests

`test_nor_does_a_member_that_the_job_has_opened` and the test after it, in `tests/tools/test_look_handles.py`.
