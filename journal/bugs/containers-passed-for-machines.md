# Containers on one host were given both copies

Kind: lost. State: fixed.

Found by a model tester.

## How it showed

Two servers had networks of their own on one host, and some files were only there.

## Cause

Machines were told apart by address alone.

## Fix

Each server gives its kernel's boot id with its seat. Those with the same one are one machine, unless all that answer have it.

## Cost

Virtual machines on one host still need `--rack`.

## Tests

- `tests/io/store/cases_mounts.py`: `containers_on_one_host_are_given_both_copies`
