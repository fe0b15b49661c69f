# A test's function could lock its twin out of a database

Kind: test. State: fixed.

Found by a model that read the tests for causes of chance failures.

With `pure=False`, both workers run the function of `test_a_function_may_write_to_a_database` at once. SQLite waits only 5 s for another writer, whose commit syncs several times, so a stalled disk could fail the test. With a sleep of 6 s inside the transaction, it raised "database is locked".

The function now takes its turn by a lock on another file, and passes with that sleep. The assertions are unchanged.
