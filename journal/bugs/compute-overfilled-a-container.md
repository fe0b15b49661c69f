# `compute()` could get a container killed

Kind: crash. State: fixed.

Found by a model tester.

## How it showed, and why

The room for a read was the container's limit less the script's own memory. Local workers share that limit, so an array of 610 MiB was held twice under 1 GiB.

## Fix

Under a limit, the memory of the script's descendants is taken off too. A read of many tiles checks again after its second, when the workers hold the result.

The sizes come from each process's `status`, as `smaps_rollup` walks every page. That counts the pages that forks share several times, which errs towards refusing. Reads of up to 8 MiB are not checked.

## Tests

`tests/driver/cases_containers.py`.
