# A test asked for the state of a worker that had just been reaped

Kind: test. State: fixed.

Found by a model that read the tests for causes of chance failures.

`test_a_worker_and_its_watcher_end_together` waited for a worker's end by asking whether it was running, and then whether it was a zombie. If the worker was reaped between the two, the second raised `NoSuchProcess`. With a pause of 1.5 s between them, that happened in 3 runs of 3. With one of 2 ms it happened in none of 25.

It now waits with `tests.support.processes.runs`, which allows for that. The assertions are unchanged.
