# Machines that remember nothing say that nothing is saved, while the old ones are off

Kind: wrong. State: open.

Found by one of those who [checked the promises](promise-checks.md).

## How it showed

Every host in `--head` is installed afresh, with a blank disk and no `voters-…` file. They start, with new machines or by themselves, while all that
hold the store are off. A load then raises `NotSavedError`, although a save of that name had returned. A job that takes this as its cue
begins again from the start. Its next save is the later one, so it keeps the name when the stores are joined, and the old save becomes `skerry-kept/…`.

No save is lost, and [the page on clusters](../docs/clusters.md) warns of it, but it breaks [P4](../docs/promises.md). The check from outside
excuses just this in its world `rivals`.

## Cause

Nothing that is running has ever seen the store. A `voters-…` file counts only for the same secret, `--head` and `--data`, so a head whose new disk
has another path remembers nothing either.

## Fix

None is possible while a new cluster begins its store by itself. Such machines have the same files, and get the same messages, as those of a cluster that
really is new, where "nothing is saved" is the right answer. [The entry on two stores](bug-every-head-blank.md) has the argument, and what was done:
a node remembers the store outside `--data`, and stores that meet are joined.

Two ways remain, and neither was tried. The drivers could remember the store too, which would help only those that had used it and have kept their files.
Or a store could begin only when a person says so, with a command that is given once. That would close it, but no script that starts a new cluster today would work any more.

## Cost

None.

## Tests

`tests/cluster/cases_heads.py`: `machines_that_remember_nothing_do_not_say_that_nothing_is_saved`, which is expected to fail.
