# Testing the fixes to Slurm's endings and spares

A tester who had not written them tried the fixes to [cancelled jobs](../bugs/cancelled-job-submitted-again.md) and [spares](../bugs/spare-set-aside-twice.md)
on a real Slurm 22.05, with a network namespace for each node. Most faults were played once, against a mesh with `on_failure="recover"`.
The five scripts that first showed these bugs and those of Ray's heads and upgrades now pass. The changes for Ray were otherwise only read.

## What broke

- [A failed prolog was taken for a cancellation.](../bugs/failed-prolog-taken-for-a-cancellation.md) At a site with a slow epilog this was new. It is fixed.
- [A slow controller still hides a cancellation.](../bugs/cancelled-job-and-slow-controller.md) That is old, and open.

## What held

- With an epilog of ten minutes, the mesh was back within 7 s after each of these: its first node, or all, were set down; it was pre-empted for requeueing;
  its step was cancelled; `srun`, the holder, a node's `slurmstepd` or the user's processes there were killed; one node or both were restarted.
  A time limit was named at once. When both nodes died, the failure came after 17 s and the mesh was back after 30 s.
- A batch job of four nodes with two spares lost one node before its mesh opened and two more afterwards. That mesh and the next gave right answers.
- A node was killed, or lost its address, at nine moments of an `open`. Each start failed within 23 s, named the node, and was tried again with success.
  "Cannot assign requested address" did not come back.

## What is as it was designed, but may surprise

- If `salloc` is sent SIGTERM, the recovery waits for the epilog, where it used to take 5 s.
- With no epilog, a mesh raises once for a cancellation, and its next use submits a job. If it learnt of it only by waiting,
  it goes on raising its first, vaguer error until `recover()` is called. docs/slurm.md now says to call that.
- A failure of `PrologSlurmctld` is reported as a cancellation, as before.

## Junk on the ports of `srun`

Junk on connections that are then closed did no harm, nor did any junk once the mesh was running. Connections that are *held open* stall a start,
so that sound nodes are called silent after 20 s. The fault is in Slurm: a plain `srun -N2 hostname` took 2.4 s without them, and had not ended after 30 s with them.

## Leads

- A controller that forgot a running job, and gave its number to a mesh, did no harm in two plays. So the cancellation of seed 7029 in [the checks](../promise-checks.md) was not reproduced.
  Slurm drained the node there, so the fix for prologs may cover it. A holder whose job was forgotten may also cancel the same user's next job of that number.
- A spare whose prolog fails only after the other pilots have been granted is still taken for a cancellation, by reading.
