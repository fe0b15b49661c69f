# Before Linux 6.15, a cut that heals in time can still end a job

Kind: crash. State: open.

## How it showed

With the option that 6.15 added refused, a cut of 14 s failed a mesh whose deadline was 20 s. With the option, the job went on after 15.5 s.

## Cause

TCP doubles its wait after each lost packet, so it tried at 13 s and next at 26 s. `retry_often` caps that wait, and older kernels cannot.
A cut that is under half the deadline is always borne.

## Fix

None. Two were weighed, and not built. The kernel shortens the wait to what is left of `TCP_USER_TIMEOUT`, so moving that on each second would
do; but a process that paused or computed just then would have its link reset. Or a new connection could show that the path is back, and the
deadline be put off until the next try; but a cut of one port would then be reported after more than 30 s. It needs links that can be made
again and resumed. Until then, give such machines twice the `deadline` that the longest cut would need.

## Cost

None.

## Tests

`tests/net/cases_old_kernels.py`: `cut_that_heals_before_the_deadline_is_no_failure_on_an_older_kernel`, which is expected to fail.
