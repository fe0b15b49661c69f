"""What was stored only because there was room gives way, if it can surely be made again."""

import numpy as np
import pytest

import skerry as sk
from skerry.units import MiB
from tests.support.stores import begun

SHAPE, SHARD = (2048, 2048), 16 * MiB


@pytest.fixture
def tight(tmp_path):
    options = {"memory_limit": int(2.2 * SHARD), "spill": False, "store": begun(tmp_path.as_uri())}
    with sk.Mesh(2, **options) as mesh, mesh._program.lock:
        yield mesh


def noise(rows=SHAPE[0], seed=0):
    return sk.random.default_rng(seed).random((rows, SHAPE[1]))


def from_the_store():
    sk.save(noise(), "noise")
    return sk.load("noise") * 2


def assigned():
    x = noise()
    x[5:9] = 1
    return x


@pytest.mark.parametrize("make", [from_the_store, assigned])
def test_it_gives_way_and_keeps_its_bits_though_the_name_is_saved_over(tight, make):
    x = make()
    total = float(x.sum())
    assert tight._program.graph.nbytes >= SHARD
    noise(3072, seed=1).persist()
    sk.save(sk.zeros(3), "noise")
    assert float(x.sum()) == total


def test_it_stays_if_the_store_took_no_pin(tight, monkeypatch):
    monkeypatch.setattr("skerry.io.store.catalog.Catalog.pin", lambda *_: False)
    x = from_the_store()
    total = float(x.sum())
    with pytest.raises(sk.PlanError):
        noise(3072, seed=1).persist()
    assert float(x.sum()) == total


def test_an_assignment_to_an_upload_stays(tight):
    x = sk.asarray(np.arange(2.0**22).reshape(SHAPE))
    x[5:9] = 1
    total = float(x.sum())
    with pytest.raises(sk.PlanError):
        noise(3072).persist()
    assert float(x.sum()) == total
