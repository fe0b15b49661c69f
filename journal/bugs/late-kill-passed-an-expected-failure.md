# A late kill could make an expected failure pass

Kind: test. State: fixed.

Found by a model helper, by reading.

`machine_that_is_lost_as_a_local_mesh_opens_ends_a_job_that_recovers` had a thread kill the next child 50 ms after it appeared. If that thread was held up, the machine had started its workers by then, and the mesh recovered. With a wait of 0.6 s the case passed, which fails CI, as expected failures are strict.

The machine's process is now stopped before it is given its settings, and killed after. So it can never have started a worker. The expectation is unchanged.
