"""P145. A function reads its input through a link in a run folder, and another replaces it."""

import contextlib
import os
import tempfile
import threading
from pathlib import Path

import numpy as np

import skerry as sk
from tests.support.cases import TRIGGER, case, known_bug, main


def check(workers, link):
    def add(block, block_id=None):
        with tempfile.TemporaryDirectory(dir=".") as run:
            link(os.path.abspath("table"), f"{run}/table")
            value = np.fromfile(f"{run}/table" if TRIGGER else "table")
        if block_id == (1, 0) and not value:
            Path("asks").write_text(".")
            with open("answers") as answered:
                answered.read(1)
        return block + value

    def answer():
        os.read(asks, 1)
        np.ones(1).tofile("newer")
        os.replace("newer", "table")
        os.write(answers, b".")

    np.zeros(1).tofile("table")
    asks, answers = (os.mkfifo(x) or os.open(x, os.O_RDWR) for x in ("asks", "answers"))
    threading.Thread(target=answer, daemon=True).start()
    with sk.Mesh(workers, audit=0), contextlib.suppress(RuntimeError):
        x = sk.map_blocks(add, sk.zeros((1600, 1000)).rechunk((100, 1000)), dtype=float)
        assert len(found := np.unique(x.persist().to_numpy())) == 1, found


@case("wrong")
def symlinked_input_has_one_version_on_one_worker():
    check(1, os.symlink)


@case("wrong")
def symlinked_input_has_one_version_on_two_workers():
    check(2, os.symlink)


@known_bug
@case("wrong")
def hard_linked_input_has_one_version():
    check(1, os.link)


if __name__ == "__main__":
    main()
