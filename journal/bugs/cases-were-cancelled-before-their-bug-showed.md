# Two expected failures passed if they were cancelled before their bug showed

Kind: test. State: fixed.

Found by a model that read the tests for causes of chance failures.

`a_long_filter_takes_over_ten_shards` and `a_streamed_statistic_takes_memory_in_proportion_to_the_archive` show [a worker passing its limit](tables-of-tiles-are-not-planned.md). Each cancelled its work after 15 s, and passed if the limit still held. A strict expected failure that passes fails CI. With two tasks to a core, the first passed when it was given 3 s and failed when given 6, and the second had only just failed after 3. So a machine a few times slower would have let them pass.

The work is now cancelled once a worker has passed the limit, or else after 100 s. The limit is the same and is watched for longer, and each case ends sooner while its bug is open. The controls pass.
