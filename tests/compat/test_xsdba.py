"""xsdba gives `map_blocks` templates with its inputs' dtype, whatever its functions return."""

import pytest
import xsdba

from tests.compat.support import check, field


def temperatures(on, seed):
    values = 280 + 3 * field(seed, freq="D", time=3 * 365, lat=3, lon=2) + seed
    return on(values.astype("f4").assign_attrs(units="K"), lat=2)


def autocorrelation(on):
    return xsdba.properties.acf(temperatures(on, 0))


def adjustment(on):
    ref, hist, sim = (temperatures(on, seed) for seed in range(3))
    return xsdba.QuantileDeltaMapping.train(ref, hist, nquantiles=10, group="time.month").adjust(
        sim
    )


@pytest.mark.parametrize("example", [autocorrelation, adjustment])
def test_singles_give_what_they_do_on_numpy(mesh, downloads, example):
    check(example, downloads, most=8)
