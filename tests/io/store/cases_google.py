"""Saves in a stand-in for Google's buckets, which takes one write a second to each name."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np

import skerry as sk
from skerry.io.store.disks.bucket import Bucket
from skerry.io.store.disks.volume import atomically
from skerry.tools.cli import main as command
from tests.io.store.googles_buckets import Google
from tests.support.cases import case, main, own_network

URL = "gs://ocean/lab"


@case("lost", seconds=240)
def saves_and_pins_bear_the_limit_on_writes():
    own_network()
    google, data = Google(), np.arange(12.0).reshape(4, 3)
    with sk.Mesh(2, store=URL, shard_above=0):
        sk.save(sk.asarray(data), "run/x")
        pinned = sk.load("run/x")
        sk.save(sk.asarray(-data), "run/x")
        assert np.array_equal(pinned, data) and np.array_equal(sk.load("run/x"), -data)
    assert command(["store", "verify", URL]) == command(["store", "rm", URL, "run/x"]) == 0
    assert not [name for name in google.generations if "/versions/" in name or "/pins/" in name]
    assert not google.cacheable


@case("lost", seconds=240)
def racing_changes_are_all_kept_and_racing_removals_all_succeed():
    own_network()
    google, bucket = Google(), Bucket(URL)

    def add():
        bucket.replace("count", bytes(bucket.read("count")) + b"1")

    bucket.create("count", b"")
    for k in range(30):
        bucket.create(f"folder/{k}", b"x")
    with ThreadPoolExecutor(3) as pool:
        list(pool.map(lambda _: atomically(bucket, add), range(3)))
        list(pool.map(bucket.remove, ["folder"] * 3))
    assert bucket.read("count") == b"111" and list(google.generations) == ["/ocean/lab/count"]


if __name__ == "__main__":
    main()
