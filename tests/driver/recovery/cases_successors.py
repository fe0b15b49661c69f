"""Faults that a successor should mend by itself."""

import skerry as sk
from skerry.driver.recovery import baselines
from tests.driver.recovery.test_blows import bits, calm, lose, recovering, start, stir
from tests.support.cases import case, known_bug, main


@known_bug
@case("promise")
def a_successor_begins_from_a_save_that_has_been_replaced():
    baselines._MOST_BYTES, baselines.SHARE = 2**16, float("inf")
    with recovering(store="store") as mesh:
        sk.save(x := stir(start()), "x")
        mesh.wait()
        x = stir(x)
        baselines._MOST_BYTES = -1  # as if the next epoch had to wait for its share of the time
        sk.save(x, "x")
        lose(mesh, 1)
        found, counts = bits(stir(x)), mesh.recovery_counts
    assert found == calm(3)
    assert (counts["successors"], counts["restarts"]) == (1, 0), counts


if __name__ == "__main__":
    main()
