# The process that clears up after a driver lingered beside a dead store

Kind: promise. State: fixed.

Found by a developer, in the course of fixing other bugs.

## How it showed

After tests, such processes went on trying stores that had been deleted. One whose store hung had no limit of its own.

## Cause

It looked only once, and only for a plain path, at whether the store was still there. It kept its stand-in servers through each pause.

## Fix

It ends within a second of the store's folder, or of the secret or credentials, being deleted. The kernel ends it 15 minutes after the driver,
whatever it is waiting for. Each attempt opens and closes the store.

## Cost

A store that is only down is still tried for 11 minutes, or a dead driver's checkpoints would stay for good. While the driver's process
lives, a shell waits for it, also after a mesh that could not reach its store has closed.

## Tests

`tests/io/store/test_cleanup.py`: `test_it_gives_up_a_store_whose_secret_has_been_deleted`, `test_it_ends_though_the_store_hangs`.
