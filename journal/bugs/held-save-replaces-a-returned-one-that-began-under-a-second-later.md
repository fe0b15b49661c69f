# Held save replaces a returned one that began under a second later

Kind: lost. State: open.

Found by a model tester who wrote none of the library.

## How it shows, and why

P45, saving.md: the later save wins, and if the store cannot tell, the last to arrive raises.

Trigger: in a folder, A waits for a dead writer's lock and is suspended. B begins 0.6 s after A,
and returns. A wakes, and replaces B in silence. (Control: 1.5 s.) Cause: a folder has no shared
`heard`, and order.stays_below raises only if later_by > _TOGETHER.

## What has been tried

No fix is in the library.

## Tests

`tests/io/store/cases_held_saves.py`: `held_save_replaces_a_returned_one_that_began_under_a_second_later`.
