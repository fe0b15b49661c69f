# A package's object takes its connection for open on a worker

Kind: promise. State: open.

Found by the reader who wrote [this review](reading-constants-and-singletons.md).

## How it showed

A package keeps an object in a global. It opens a database if its `path` is `None`, and then notes the path. The script had called it once.
On a worker it raised `AttributeError`, as it had a path and no connection. That worked at 212931b.

## Cause

[State is carried](state-not-lines.md), and a public attribute that is assigned from an argument looks like a setting. So the path is sent, and the connection cannot be.

## What was tried

A singleton now keeps back whatever its code writes together with something that cannot be sent (`Survey._without_notes`). That was not tried for every object. A setter that also
empties a cache writes in the same way, so a setting that arrives today would stay behind. Telling the two apart by whether a test of the attribute guards the call is left to try.

## Tests

As a known bug, `tests/api/cases_shipping.py`: `packages_object_opens_its_own_connection_on_a_worker`.
