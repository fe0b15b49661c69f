# A successor cannot begin from a save that has been replaced

Kind: promise. State: open.

Found by [a check of the promises](../promise-checks.md), with seeds 12107 and 12108.

## How it showed

In loops that saved over one name, four successors failed, and all the workers started again. The values were right.

## Cause

An epoch begins from the versions that were current then, and holds no pin on them. The next epoch waits for its 1% of the job's time, and a save can come sooner.

## Why it is left

| Way | What every calm job would pay |
|---|---|
| The epoch pins all that it has read | Room for a third version, and one more for each load in the epoch, so a save that fits now could be refused. An idle mesh would keep a version that its owner has removed for the room |
| Every such save begins an epoch | 0.2 to 0.5 s for each save. It is done from the second fault on |

The restart begins from the newer save, and the successor would have begun from the older. So the restart repeats less, though every rank loads.

## Tests

`tests/driver/recovery/cases_successors.py`: `a_successor_begins_from_a_save_that_has_been_replaced`.
