# Machines that remember nothing say that nothing is saved, while the old ones are off

Kind: wrong. State: fixed.

Found by one of those who [checked the promises](../promise-checks.md).

## How it showed

Every host in `--head` is installed afresh, with a blank disk and no `voters-…` file. They start, with new machines or by themselves, while all that
hold the store are off. A load then raises `NotSavedError`, although a save of that name had returned. A job that takes this as its cue
begins again from the start. Its next save is the later one, so it keeps the name when the stores are joined, and the old save becomes `skerry-kept/…`.

No save is lost, and [the page on clusters](../../docs/clusters.md) warns of it, but it breaks [P4](../../tests/history/promises.md). The check from outside
excuses just this in its world `rivals`.

## Cause

Nothing that is running has ever seen the store. A `voters-…` file counts only for the same secret, `--head` and `--data`, so a head whose new disk
has another path remembers nothing either.

## Fix

None is possible while a new cluster begins its store by itself. Such machines have the same files, and get the same messages, as those of a cluster that
really is new, where "nothing is saved" is the right answer. [The entry on two stores](every-head-blank.md) has the argument, and what was done:
a node remembers the store outside `--data`, and stores that meet are joined.

Nor would it be closed if the drivers remembered the store too. A driver that has never used it has nothing to remember, and its load must still get the same answer in both runs.
One that has used it sees the same as when the old machines have been scrapped, where the job is right to begin again.
So the only cure is that a store begins when a person says so, and then no script that starts a new cluster today would work any more. Neither was built.

## Cost

None.

## Tests

`tests/cluster/cases_heads.py`: `machines_that_remember_nothing_do_not_say_that_nothing_is_saved`, which is expected to fail.

## How it was closed

Blank machines refuse loads and saves until `skerry store init`. See [store-identity.md](../store-identity.md). The cases above are no longer expected to fail.
