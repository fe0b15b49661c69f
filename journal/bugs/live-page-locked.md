# Idle connections locked the live page

Kind: security. State: fixed.

Found by a developer who settled [these suspects](../suspects-store.md).

## How it showed

While a stranger held 32 connections and sent nothing, the page refused its owner.

## Cause

The page had room for 32 callers, and turned away the newest.

## Fix

It hangs up on the oldest caller who has shown no token. The token is checked in the request's first line, so
a stranger's headers are not read into the analyst's process.

## Cost

None.

## Tests

`tests/tools/test_live_page.py`: `test_idle_strangers_do_not_lock_the_page`.
