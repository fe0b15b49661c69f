# An input that a function links into a run folder had two versions

Kind: wrong. State: partly fixed.

Found by a model tester. It was in 444eece too.

## How it showed, and why

Each block linked a table into a new folder, and read it there. Another process replaced the table, and the result mixed both versions. Versions are kept by path, and each path was opened only once.

## Fix

A block notes the symbolic links that it makes in Python. To open a path through one counts as opening its target too, with the same flags.
To resolve every path would give a function's scratch file two names wherever a folder is a link, and could refuse it.

## Still failing

`hard_linked_input_has_one_version`. Each new hard link [moves the file's version](hard-link-passes-for-a-change.md), so the same rule would refuse every such function whose input has over 1 MiB.

## Tests

`tests/shipping/cases_staged_inputs.py`.
