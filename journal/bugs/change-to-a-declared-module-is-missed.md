# A change to a declared module is noticed only by the audit's sample

Kind: wrong. State: open.

Found by the study of the known bugs.

## How it shows, and why

A script sets a global of a module in `imports=`, and gives no `setup=`. Workers import the module afresh, so the lines that depend on that global are wrong, unless the audit takes one.

## What has been weighed

[Sending such values was tried for listed packages](insides-of-a-listed-package.md), and undone. [Comparing them](../declared-values.md) was built, and made the case pass. It was taken out, as it refused astropy, SymPy and loguru after ordinary use, for their caches and counters. Nothing tells those from a setting.

## Tests

`change_to_a_declared_module_reaches_a_line_that_the_audit_leaves_out`, in `tests/shipping/cases_left_open.py`.
