# The refusal of a function's files hollowed out some tests

Kind: test. State: fixed.

Found by a model helper, who saw that CI spent a minute on a case and then skipped it.

A lazy function may no longer use files. Seven tests had functions that did, only to signal the test or to read a table, and nobody had noticed as none failed:

| Test | What had become of it |
|---|---|
| `a_signal_whose_handler_closes_the_mesh_removes_the_resume_checkpoint` | Its signal was denied, so it was skipped |
| `ctrl_c_stops_a_function_that_waits_to_enter_a_with_block`, a known bug | Its signal was denied, so it failed for that reason and not for the bug |
| `array_whose_function_failed_does_not_keep_a_released_mesh_from_coming_back` | No block was sound any more |
| `sigterm_to_a_worker_becomes_a_wrong_value` and `crash_elsewhere_puts_a_wrong_row_in_the_users_file` | The refusal would have hidden a wrong value. It would also have failed the test, had the blow come after the slow row |
| `ctrl_c_puts_a_wrong_row_in_the_users_file` and `test_a_stand_in_for_a_cancelled_row_never_reaches_the_users_file` | The refusal would have hidden a wrong value |

Their files are now probes (`tests/support/probes.py`), so they do what they did before the refusal. No assertion changed. Each had its proper outcome four times of four on crowded cores.

The refusals were also logged in a run of most of `tests/driver/recovery`. Three more cases have one, and were left: two only wait for a file, which is still allowed, and `rerun_does_not_wait_for_a_function_that_the_first_run_never_ran` accepts a refusal.
