# Lineage keeps an audited block of every function

Kind: promise. State: fixed.

Found by a model tester who wrote none of the library.

## How it shows, and why

A sweep applies a function with one parameter after another, and keeps one number from one
row of each result. The script's own memory grows by a chunk and its result in every turn.

P102: "The lineage stays under 200,000 calls and 512 MiB."
It takes plain use. A few hundred turns over chunks of 15 MiB take several GiB.

Expected: under 512 MiB. Got: about 1 GiB after 32 turns.

Cause: driver/verdicts.py `Application.keep` holds `first_block`, of up to 64 MiB, for as long
as its node is in the lineage. driver/recovery/lineage.py `measure` counts an application by its
pickle, which leaves that out, and its checksums too.

## Fix

The block counts towards the lineage's bytes as soon as it is kept, so the usual checkpoints free it.

To drop old blocks was rejected, as a changed file could then go unnoticed.

## Cost

Such a sweep now checkpoints its small results.

## Tests

`tests/driver/recovery/cases_recoveries.py`: `lineage_keeps_an_audited_block_of_every_function`.
