# A change to a declared module was noticed only by the audit's sample

Kind: wrong. State: fixed.

Found by the study of the known bugs.

## How it showed, and why

A script set a global of a module in `imports=`, and gave no `setup=`. Workers import the module afresh, so the lines that depended on that global were wrong, unless the audit took one.

## The fix

Each call takes digests of the values that its function can name in declared modules, and the workers compare their own. A difference raises, names the value, and says to use `setup=`.
[The design](../declared-values.md) has the options, the cost, and what is still left to the audit, as [a listed package's insides](insides-of-a-listed-package.md) are.

## Tests

`change_to_a_declared_module_reaches_a_line_that_the_audit_leaves_out`, in `tests/shipping/cases_left_open.py`, and `tests/shipping/test_declared_values.py`.
