# Ctrl-C could keep an array on the workers until the mesh closed

Kind: promise. State: fixed.

Found by the random programs, with seeds 137000147 and 137000148.

## How it showed

Seed 137000148 spilled 2,368 bytes more than its dry run said, but only after seed 137000147 had used the mesh. Those were two of the earlier program's arrays, which nothing could reach.

## Cause

Its Ctrl-C had landed in `Graph.hold`, after operands had been counted for a value that then was never made. [A reading](../readings/the-stages.md) had noted that.

## Fix

An interrupted hold undoes its counts. With Ctrl-C at each of about 200 moments of `y += 1`, two left an array behind, and now none does.

To judge by the code, a Ctrl-C in `Graph.collect` can still lose a release. That has not been seen, and to repeat one could free an array early.

## Cost

One short list for each new value.

## Tests

`tests/driver/test_interrupted_holds.py`.
