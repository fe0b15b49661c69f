"""The main job's cycles over paced links: what the halo adds to them.

    python benchmarks/halos.py --rates 20 40 0

Each worker is a stand-in machine, and each of its sockets sends at most so many MB a second. A rate
of 0 leaves them alone. Every rate must give the same bits.
"""

import argparse
import gc
import socket
import time

import numpy as np
import reanalysis
from full_size import checksum
from main_job import shape_of
from scale_common import on_each_rank

import skerry as sk

_SO_MAX_PACING_RATE = 47


def pace(mesh: sk.Mesh, rate: float) -> None:
    def on_rank(_: object) -> int:
        for x in gc.get_objects():
            if type(x) is socket.socket and x.fileno() > 0 and x.family != socket.AF_UNIX:
                x.setsockopt(socket.SOL_SOCKET, _SO_MAX_PACING_RATE, int(1e6 * rate) or -1)
        return 0

    on_each_rank(mesh, on_rank)


def cycles(size: tuple[int, ...], shape: tuple[int, ...], rate: float) -> tuple[np.ndarray, int]:
    """The seconds of each cycle but the first few, and a checksum of the last ensemble."""
    with sk.Mesh(shape, machines=int(np.prod(shape))) as mesh:
        t, u, v, ocean, area, observed, precision, *bases = reanalysis.inputs(sk, size, 0).values()
        mesh.wait()
        ends = []
        for cycle in range(9):
            if cycle == 1:  # The links have been made.
                pace(mesh, rate)
            for _ in range(3):
                t = reanalysis.forecast(sk, t, u, v, ocean)
            t = reanalysis.analysis(sk, t, observed[cycle], precision)
            found = reanalysis.diagnose(sk, t, area, *bases)
            float(found["spread"])
            ends.append(time.monotonic())
        return np.diff(ends[2:]), checksum(sk, t)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--size", type=shape_of, default="50x10x1080x1080")
    parser.add_argument("--mesh", type=shape_of, default="2x2")
    parser.add_argument("--rates", type=float, nargs="+", default=[20, 40, 0])
    options = parser.parse_args()
    sums = set()
    for rate in options.rates:
        seconds, bits = cycles(options.size, options.mesh, rate)
        sums.add(bits)
        print(f"{rate:g} MB/s: median {np.median(seconds):.2f} s of {seconds.round(2)}; {bits}")
    assert len(sums) == 1
