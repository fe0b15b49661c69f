# Before Linux 6.15, a cut that heals in time can still end a job

Kind: crash. State: fixed.

Found by a developer who settled [these suspects](../suspects-store.md).

## How it showed

With the option that 6.15 added refused, a cut of 14 s failed a mesh whose deadline was 20 s. With the option, the job went on after 15.5 s.

## Cause

TCP doubles its wait after each lost packet, so it tried at 13 s and next at 26 s. `retry_often` caps that wait, and older kernels cannot.
A cut that is under half the deadline was always borne.

## Fix

The kernel never waits past `TCP_USER_TIMEOUT`. On an older kernel, `retry_in_time` sets that to a second before the deadline while the last ordinary try
is due, and takes it away once the shortened wait has begun. So the kernel tries once more, in time, and does not give up. A cut is now borne until 3 s before
the deadline, as against 2 s on newer kernels. It is done for the links between workers, the control tree and the holder. Linux has shortened the wait so since 4.19.

That at first reset a link that fell silent a second time before it had made good its first losses, since the kernel counts from those. Such a link is now left to back off
as it did before. And `deadline=math.inf` failed every mesh on an older kernel.

To move the timeout on each second was rejected, since any pause during any loss would then reset the link.

## Cost

On an older kernel, each worker of a mesh of several machines has one more thread, which looks at its links every second. If a link has been silent for a quarter of the deadline,
is still so at the next try, and its process then runs no Python until the deadline, the kernel resets it. Such a cut had mostly been a failure anyway.
The tests refuse the newer option on a new kernel. No old kernel was tried.

## Tests

`tests/net/cases_old_kernels.py`.
