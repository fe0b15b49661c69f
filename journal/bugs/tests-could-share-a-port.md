# Tests that ran at once could be given the same port

Kind: test. State: fixed.

Found by a model helper, by reading. No run is known to have failed by it.

The tests of clusters reserved their blocks of ports. About a hundred cases of the store picked theirs at random from the same range, and reserved nothing. Three of those took 400 or 800 ports for `skerry up`. Four more tests asked the kernel for a port, closed it, and had a server bind it later. Such a port was anybody's while its server started or was stopped.

They now use the one `free_ports`, in `tests/support/ports.py`, or keep the port bound. No assertion changed. `tests/test_ports.py` checks the reservation.
