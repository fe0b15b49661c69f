# Two expected failures passed if their script paused for a second

Kind: test. State: fixed.

Found by a model that read the tests for causes of chance failures.

`an_array_that_was_just_dropped_fails_the_mesh_under_a_cap_on_memory` and `a_dropped_array_stays_beside_the_workspace_of_the_next_step` show [a bug of spare pages](dropped-arrays-stay-resident.md). A worker lets those pages go after an idle second. So if the script was held up for that long between two lines, the case passed, and a strict expected failure that passes fails CI. With a sleep of 1.2 s after the `del`, both passed.

Their workers now keep spare pages however long they are idle, which is the worst case. The work and the assertions are unchanged. With the same sleep both fail as they should, and both controls pass.
