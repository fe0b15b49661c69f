# Variables and PyYAML's tables did not reach the workers

Kind: wrong. State: fixed.

Found by a model tester.

## How it showed

`SSH_OFFSET=0.5` had no effect on a cluster. A resolver of PyYAML's had none on any worker, and the audit passed that once the function added noise.

## Cause

Prefixes decided what was a machine's own. PyYAML had no row of settings. Any difference was excused if a function did not repeat itself.

## Fix

The variables of ssh and of the loader are listed by name, and a worker that lacks one which the function names gets the script's. PyYAML has a row. The audit objects if eight noisy elements are off by thirty times the widest range of nine calls. Fewer would refuse clocks and heavy tails by chance, so one noisy number still passes.

## Tests

`analysts_variable_is_taken_for_the_machines_and_left_behind`, `resolver_of_pyyaml_does_not_reach_the_workers`, `default_audit_passes_any_function_that_adds_a_little_noise`.
