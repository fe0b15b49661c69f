# `ls` did not warn of a further drive that took no writes

Kind: promise. State: fixed.

Found by a model tester, who was checking [the rule for sick drives](../sick-drives.md).

## How it showed

An error made a further drive read-only, or Linux shut down one that had under 16 files. Its machine went round it, but `skerry store ls` gave no warning, though the manual says that it warns of every failing drive.

## Cause

A voter state told only of drives whose copies had all stopped counting, and of a first drive that could not be written.

## Fix

It also tells of a further drive that cannot be written. That is used only for the warning, so it costs nothing.

## Test

`tests/io/store/cases_sick_drives.py`: `ls_warns_of_a_further_drive_that_takes_no_writes`.
