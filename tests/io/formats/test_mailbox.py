"""Large arrays pass through shared memory where they can, and by the links where they cannot."""

import os
from pathlib import Path

import numpy as np
import pytest

import skerry as sk
from skerry.net.mailbox import Mailbox, Slot


@pytest.mark.parametrize("unreachable", [(), (2,), (0, 1, 2, 3)])
def test_an_array_comes_back_whole_whichever_workers_can_open_the_mailbox(
    unreachable: tuple[int, ...],
) -> None:
    def lose_the_way(comm, shard):  # type: ignore[no-untyped-def]
        if comm.rank in unreachable:  # as on another machine
            opened = Slot.opened
            Slot.opened = lambda slot: opened(slot._replace(name="another"))  # type: ignore
        return shard

    data = np.random.default_rng(0).random((1301, 1103))
    with sk.Mesh((2, 2)):
        small = sk.zeros(3)
        sk.local_map(lose_the_way, small, placements=small.placements).to_numpy()
        for given in data, data.T, data[::-1, ::2].astype(">f4"), data > 0.5:
            x = sk.asarray(given)
            np.testing.assert_array_equal(x.to_numpy(), given)
            assert float(sk.max(x[1000:])) == given[1000:].max()
            both = x.redistribute((sk.Replicate(), sk.Shard(0)))
            np.testing.assert_array_equal(both.to_numpy(), given)


def test_a_slot_never_writes_to_a_file_that_has_taken_its_place(tmp_path: Path) -> None:
    mailbox = Mailbox(1, 64)
    slot = mailbox.slot(0)
    assert slot.write(np.arange(8.0))
    (tmp_path / "results").write_bytes(b"precious")
    with (tmp_path / "results").open("r+b") as file:
        os.dup2(file.fileno(), int(Path(slot.path).name))
        assert not slot.write(np.arange(8.0))
    assert (tmp_path / "results").read_bytes() == b"precious"
