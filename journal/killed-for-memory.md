# Workers that are killed for memory

## The problem

Any worker that passed 230 MiB was killed, as on a computer that others share. The job fitted under `memory_limit="110 MiB"`, but without that it raised after 54 to 61 kills.

## The options

| Option | Why it was or was not chosen |
|---|---|
| Read the control group's count of kills | It would prove the cause. But a batch system or `earlyoom` kills without it, and the driver cannot read it on other machines. Not built |
| Look at the machine's free memory | It has been freed by the time that anyone looks. Not built |
| Lower the limit at the first or second kill | A worker and its successor may both be killed by a person, and spilling can make a job five times as slow |
| Halve it after three rounds of kills in a row | Chosen |

It halves the most that the workers were planned to hold, and not the limit, which may be many times that. A successor that is killed counts as a round. A lowering also renews the five attempts.
The job above ended after 18 kills, at a limit of 128 MiB, and after 16 in another run. The target is 18, so there is little slack.

Nothing shows that the memory is back, so the limit rises again only for work that cannot fit under it. Only a restart lowers it: a successor must repeat its batches as they were planned.

## What went wrong

The campaign's first harm for this killed agents too, as they started. That was five lost machines in a row, so the mesh raised, as it should. The harm now kills only workers.
It also showed that a worker which is killed before its mesh is ready was not counted. It is now.

At first the limit never rose. A tester killed one worker three times, with 53 GiB of memory for each, and a live result of `map_blocks` that needed 916 MiB. The limit fell to 744 MiB, the replay was refused,
and so was every later `recover()`. The older code had recovered each time. So a refusal now doubles a lowered limit first, up to what was granted.
It is never lowered below that again, or a job that really lacks the memory would be lowered and raised for ever, since each lowering renews the attempts.

## Tests

`tests/driver/recovery/test_ceiling.py`, and the harm `starve`.
