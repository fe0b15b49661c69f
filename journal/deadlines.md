# Our own deadlines, and what they measured on real machines

**Problem.** Ray takes a minute to notice a paused machine, and never notices one frozen process or a
cut between two workers (earlier-measurements.md). The promise is 30 s.

**Options.** Tuning Ray reaches 9 s for machines, but misses the other two cases, and we cannot tune
someone else's cluster. A heartbeat from each worker is silenced by one long NumPy call, or, from a
thread, goes on for a stuck worker. So each fault is put to whoever can see it: the host asks the
kernel about its workers, a waiting worker asks the kernel whether its peer's kernel answers, and
hosts beat up and down the control tree. docs/failures.md has the table.

## Measured

Eight virtual machines of four cores (AMD EPYC, about 1 ms apart, through tunnels), and the driver on
a ninth. Default settings, 24 workers over all eight, running the main job in a loop:

    python benchmarks/cluster/faults.py --cluster HEADS --mesh 4x6 --machines 8 --size 16x4x128x256

Seconds from the order to inject the fault, which took up to 0.5 s to carry out. "Workers gone" is
when the last worker had ended on any machine that was running, cut off or not, looked at twice a
second, and leaving out those where the next mesh had already begun. Each figure is a single trial. The first run was before the slack described below.

| Fault | Error, first run | Error, second | Workers gone, second |
|---|---|---|---|
| Worker killed | 0.3 | 0.4 | 0.9 |
| Worker stopped | 14.8 | 15.9 | 16.1 |
| Machine paused | 14.7 | 16.8 | 17.2 |
| Machine cut off | 14.9 | 16.5 | 17.6 |
| Machine's outgoing traffic lost | 14.3 | not run | |
| Two machines cut from each other | 15.7 | 16.6 | 16.9 |
| The same, in one direction | 15.7 | 16.7 | 17.0 |
| Machine's power cut | 1.0 | 1.0 | 1.5 |
| Driver cut off | 14.9 | 16.8 | 18.6 |
| Head's machine paused | 14.4 | 17.0 | 17.4 |
| Ray's head process killed | 1.3 | 0.8 | 1.3 |
| Head's power cut | 1.0 | not run | |
| Head's machine paused for 11 s, then 14 s | none | none | |
| Head's clock moved an hour, and back | none | not run | |

The driver lived through all of them. Its 266 and 85 finished jobs matched NumPy, with one set of
bits in each run. Faults during start-up, and cuts between two single workers, were tested on one
computer only. The longest idle time tested is two minutes.

The main job on 4x8 over the same machines, load to save, once each: "small" 2.5 s, "medium" 9.0 s
(start-up 0.9, load 0.5, run 6.4, save 1.2), both checked.

## What went wrong

- **The first run's times are too good.** 14.3 s is less than the deadline. A silence was counted from
  the last beat and in whole ticks, so up to 2 s early, and a pause just short of the deadline could
  fail a mesh. At `deadline=2` healthy machines were blamed, which is how the tests found it. Deadlines
  now allow that much slack.
- **Hosts below a paused host ran on**, since its kernel still answered them. Hosts now beat downwards
  too. Only the driver is judged by its kernel, as it may be suspended.
- **A busy worker did not accept connections**, so strangers could fill its queue, and a peer's
  unanswered call would have looked like a cut. A thread now attends its door.
- **A forked child of the driver would have kept its links open**, and so its workers alive. Links now
  close in the child.
- **One false alarm is not explained.** In the long form of the test of 16 workers to a core, at
  `deadline=2` on a computer with a load of 35, a host was taken for silent after 110 s. One way to
  that was found and closed: a driver held up between reading and counting blamed a host whose beat
  was waiting. It has not been shown to be the cause. Watched for 170 s of the same work, no two
  beats were more than 1.1 s apart, so crowding alone does not starve a host. Nor, in ten more minutes
  of it, was a host ever runnable or blocked for a quarter of a second. Then other programs used up
  the computer's memory, hosts sat in the kernel's reclaim (`reclaim_throttle`,
  `folio_wait_bit_common`), and the same error came. That one was true. It is not the first one's
  cause, since the kernel had counted no such stall until then. A second way was then found by
  reading, and closed: a driver held up before it read a beat counted its own 2 s as silence, which
  is half of all that `deadline=2` allows. Either way needs a stalled driver, and neither is proved.
  Since both were closed, the long form has passed 13 times in 13, of three minutes each, on 32 cores
  whose load reached 80.

**Still weak.** When a machine's kernel resets its links before the driver hears from it, the error
names the broken link to that machine, and not the loss itself. A driver that is itself cut off
blames a machine. Killing Ray's head may be reported as the loss of whichever machine ends first.
