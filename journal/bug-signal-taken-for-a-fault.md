# A signal's handler ends the mesh, or Ctrl-C is lost

Kind: crash. State: fixed.

## How it showed

A sweep put a signal at each moment of opening, saving, writing, waiting, recovering and closing. A handler that raised an
ordinary exception, as an alarm's does, failed the mesh with "a reply could not be read". At two moments of a write, Ctrl-C vanished.

## Cause

Whatever is raised while a reply is decoded counts as damage. And a `Condition` that is interrupted just as it has given its lock up raises
a `RuntimeError` in the place of Ctrl-C, which a look at a parent group took for a group that it could not read.

## Fix

Signals are held back while replies are decoded, and on each side of a `Condition`'s wait.

## Cost

A few system calls for each read. This was not timed.

## Tests

tests/driver/recovery/cases_sweeps.py. Two cases try a sample of the moments, and those that are marked `long` try them all.
`signals_at_the_moments_that_once_did_harm` has these.
