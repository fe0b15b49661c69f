# Ctrl-C does not stop a function that waits in an `__enter__`, or keeps trying an import

Kind: promise. State: open.

Found by the tester who wrote [this review](../readings/store-cancels-comparisons.md).

## How it shows

A function waits in the very frame of an `__enter__`, or does nothing but try an import that fails. After Ctrl-C it runs on for 10 s, and its workers are then replaced,
so that finished arrays must be computed again. The mesh goes on rightly. At e6a87bc the two stopped in 0.04 s and 0.6 s.
P15 says that Ctrl-C stops the work, and [failures.md](../../docs/recovery.md#stopping-the-work) that a worker leaves a Python function at any line.

## Cause

`worker/interrupts.py` raises nothing there, [lest a lock be left held](cancel-cut-short-a-tidying.md) or a package half imported. It waits for a signal that lands elsewhere.
In the first function none can, and in the second hardly any does.

## What is fixed

The worker follows the call that imports, as it does a bare `except:`, and raises as that returns.

## What was tried

In an `__enter__` or an `__exit__` it cannot tell whether a lock is held. Raising once the signals had landed in the same call for 2 s [left locks held for good](cancel-left-a-lock-held.md), and was undone.

## Tests

In `tests/driver/recovery/cases_signals.py`, `ctrl_c_stops_a_function_that_keeps_trying_an_import` passes.
Expected to fail: `ctrl_c_stops_a_function_that_waits_to_enter_a_with_block` and `ctrl_c_stops_a_function_that_waits_to_leave_a_with_block`.
