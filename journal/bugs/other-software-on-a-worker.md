# A worker with other software gave other values

Kind: wrong. State: fixed.

Found by a model tester.

## How it showed

Half of a result came from an older SciPy, an older package, or a module whose constant had been edited before a successor imported it.

## Cause

Only Skerry, NumPy and Python were compared. A package was known only by `__version__`, and a user's module only by its functions.

## Fix

Nine packages that our own steps import are compared at every grant, and nodes that differ are passed over. SciPy's steps also check what they import. Versions fall back on metadata, and a declared module is known by its file's syntax tree too. The cost is that a cluster with unlike versions of those nine is refused.

## Tests

`machine_with_another_scipy_gives_other_values`, `other_version_of_a_package_goes_unseen_unless_it_is_a_plain_attribute`, `successor_imports_a_constant_that_was_edited_while_the_job_ran`.
