# A package's cache is sent without the deque that lists its entries

Kind: promise. State: fixed.

Found by a developer who ran functions of 31 kinds, from real packages, on workers.

## How it showed

A function that makes a `jinja2.Template`, and that the script had called once, raised `IndexError: deque index out of range` on a worker. It ran at 212931b.

## Cause

[State is carried](../state-not-lines.md), and so a dict's entries are sent. A private `deque` is not. A cache that keeps its keys in both then has an entry that its deque lacks.

## Fix

If a deque lists just the keys of a dict beside it, a worker makes its own deque list its own dict's keys, both when the script's entries have been put in and when they have been taken out again.
Keeping the dict back instead could have lost a setting in silence. The order in the deque is the worker's, which for a cache decides only what is dropped first.
In any other deque it may decide the result, and that [turned an `IndexError` into a wrong answer](../readings/units-and-tables.md). So a function that reaches a package's deque is also tried on a sample,
with [the limits of any sample](options-set-at-import.md).

Jinja then raised `internal parsing error`. Its cached lexer holds a subclass of `tuple` whose `__new__` takes the items one by one, and a pickle passes them as one. A package's tuple of that kind is now rebuilt without its `__new__`.

## Tests

In `tests/shipping/cases_settings.py`: `packages_cache_that_keeps_its_order_in_a_deque_works_on_a_worker`, `order_of_a_packages_deque_is_not_lost_in_silence` and `jinja_template_that_the_script_has_used_works_on_a_worker`.
