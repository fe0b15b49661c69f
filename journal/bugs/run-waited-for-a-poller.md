# `skerry run` waited for a task that kept submitting itself

Kind: hang. State: fixed.

Found by a model tester.

## How it showed

A script with such a poller in a thread pool never ended. It does under Python, and did at 444eece.

## Cause

The command waited until no pool had any work.

## Fix

It waits only for the work that was there as the script ended.

## Tests

`tests/tools/cli/cases_scripts.py`: `run_ends_though_a_pools_task_keeps_submitting_itself`.
