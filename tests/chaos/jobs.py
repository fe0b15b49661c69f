"""What a driver asks for. Each job puts what it got, and what NumPy gives, in `found`."""

import contextlib
import functools
import hashlib
import math
import random
import re
import socket
import threading
import time
from concurrent.futures import CancelledError
from typing import Any

import numpy as np
import reanalysis

import skerry as sk
from tests.support.stores import checking_what_is_kept

Found = dict[str, Any]
PLACEMENTS = sk.Shard(0), sk.Shard(1), sk.Replicate()
_PRIME = 2147483647
_ENSEMBLE = 6, 3, 50, 77
FIELD = "shared/field"  # its versions have one shape, and are too large for a copy on the driver
_FIELD_SHAPE = 1320, 401


def digest(arrays: dict[str, Any]) -> str:
    total = hashlib.blake2b(digest_size=8)
    for name, x in sorted(arrays.items()):
        x = x.to_numpy() if isinstance(x, sk.Array) else np.asarray(x)
        total.update(f"{name} {x.dtype} {x.shape}".encode())
        for part in (x.real, x.imag) if x.dtype.kind == "c" else (x,):
            if part.dtype.kind == "f" and np.isnan(part).any():  # payloads are not promised
                part = np.where(np.isnan(part), math.nan, part)
            total.update(np.ascontiguousarray(part).reshape(-1).view(np.uint8))
    return total.hexdigest()


def pattern(xp: Any, token: int, shape: tuple[int, int]) -> Any:
    """No two elements alike, and the same bits from any library."""
    rows, columns = (xp.arange(n, dtype=xp.int64) for n in shape)
    return xp.reshape(rows * 7919 * shape[1] + token, (-1, 1)) + columns * 7919


def random_program(mesh: sk.Mesh, found: Found, seed: int, big: bool | None = None) -> None:
    """Once line by line against NumPy, and once with no reads on the way.

    Only a `big` one has shards of several tiles, and so goes through stages.
    """
    # These use the library's insides, and an earlier release must be able to import this module.
    from tests.support import programs
    from tests.support.programs.conditions import is_transform, refusals

    program = programs.generate(seed, big=big)._replace(policy=programs.writing.POLICIES[0])
    try:
        with refusals() as refused:
            found["want"] = digest(programs.check(program, mesh))
        found["got"] = digest(programs.run(program, mesh))
    except AssertionError as error:
        found["mismatch"] = f"with NumPy: {error}"[:1000]
    except sk.PlanError as error:
        needed = re.search(r"\((\d+) bytes\)", str(error))
        if "want" in found or not needed:  # what has just been run cannot be too large
            raise
        limit = mesh.memory_limit
        found["refusal"] = {"needed": int(needed[1]), "limit": limit, "program": str(program)}
        found["refusal"]["message"] = str(error)
        found["refusal"]["is_transform"] = bool(refused) and is_transform(refused[-1][0])


def partials(mesh: sk.Mesh, found: Found, seed: int) -> None:
    """A product summed over the mesh meets a replicated matrix."""
    x, eye = pattern(np, seed, (301, 40)) % 101, np.eye(40, dtype=np.int64)
    ours = sk.asarray(x, placements=(sk.Shard(0),) * mesh.ndim)
    found["want"] = digest({"": x.T @ x + eye})
    found["got"] = digest({"": ours.T @ ours + sk.asarray(eye)})


def gather(mesh: sk.Mesh, found: Found, seed: int) -> None:
    """A machine's ranks may share each replica. Every rank's own is then written to, and read."""
    x, want = (pattern(xp, seed, (1100, 900)) for xp in (sk, np))
    for _ in range(4):
        x = x.redistribute((sk.Shard(0),) * mesh.ndim).persist()
        x = x.redistribute((sk.Replicate(),) * mesh.ndim).persist()
        x[::3] += 1
        want[::3] += 1
    found["got"] = digest({"": x.redistribute((sk.Shard(1),) * mesh.ndim)})
    found["want"] = digest({"": want})


@functools.cache
def _reference(seed: int) -> dict[str, np.ndarray]:
    return reanalysis.run(np, **reanalysis.inputs(np, _ENSEMBLE, seed))


def main_job(mesh: sk.Mesh, found: Found, seed: int, owner: str) -> None:
    sk.save(reanalysis.inputs(sk, _ENSEMBLE, seed), f"{owner}/inputs")
    sk.save(reanalysis.run(sk, **sk.load(f"{owner}/inputs")), f"{owner}/results")
    got = {name: x.to_numpy() for name, x in sk.load(f"{owner}/results").items()}
    errors = [np.abs(got[k] - x).max() / np.abs(x).max() for k, x in _reference(seed).items()]
    found |= {"error": float(np.max(errors)), "tolerance": reanalysis.RTOL, "got": digest(got)}
    found["same_as"] = f"the main job with seed {seed} on {mesh.shape}"


def redistribution(mesh: sk.Mesh, found: Found, seed: int, shard: int, address: str) -> None:
    """From one way of splitting over every worker to another, with the kernel's count of memory."""
    rng = random.Random(seed)
    side = math.isqrt(shard * mesh.size // 8)
    shape = side + rng.randrange(50), side + rng.randrange(50)
    old, new = (tuple(rng.choices(PLACEMENTS[:2], k=mesh.ndim)) for _ in range(2))
    x, keep = pattern(sk, seed, shape).redistribute(old), rng.random() < 0.3
    x = x.redistribute(new).redistribute(old)  # a link's first use touches pages of code
    source, recoveries = _largest_shard(mesh, shape, old), mesh.recoveries
    mesh.wait()
    before = memory(mesh, "VmRSS", address)
    kept = [x] * keep
    x = x.redistribute(new)
    mesh.wait()
    added = float(np.fmax.reduce(memory(mesh, "VmHWM", address) - before))
    if mesh.recoveries == recoveries and not math.isnan(added):  # the same processes, and heard
        larger = max(source, _largest_shard(mesh, shape, new))
        found["memory"] = {"added": added, "source": source, "shard": larger, "kept": bool(kept)}
    found["want"] = digest({"": pattern(np, seed, shape)[::7]})
    found["got"] = digest({"": x[::7]})


def _largest_shard(mesh: sk.Mesh, shape: tuple[int, int], placements: tuple[Any, ...]) -> int:
    ways = [math.prod(n for n, p in zip(mesh.shape, placements) if p.dim == d) for d in (0, 1)]
    return 8 * math.prod(-(-length // n) for length, n in zip(shape, ways))


def memory(mesh: sk.Mesh, field: str, address: str) -> np.ndarray:
    """One of the kernel's figures for each worker, whose high-water mark then starts again.

    They come by datagram, and any that is lost is NaN. As a result, they could not be replayed.
    """

    def poll(comm: Any) -> None:
        with open("/proc/self/status") as status, open("/proc/self/clear_refs", "w") as marks:
            words = status.read().split()
            marks.write("5")
        with socket.socket(type=socket.SOCK_DGRAM) as link, contextlib.suppress(OSError):
            link.sendto(f"{comm.rank} {words[words.index(f'{field}:') + 1]}".encode(), driver)

    figures = np.full(mesh.size, np.nan)
    with socket.socket(type=socket.SOCK_DGRAM) as inbox:
        while not inbox.getsockname()[1]:  # a firewall may not let the kernel's own range in
            with contextlib.suppress(OSError):
                inbox.bind((address, random.randrange(9000, 16000)))
        inbox.settimeout(0.5)
        driver = inbox.getsockname()
        sk.local_map(poll, placements=(sk.Replicate(),) * mesh.ndim)
        with contextlib.suppress(TimeoutError):
            while np.isnan(figures).any():
                rank, kib = map(int, inbox.recv(100).split())
                figures[rank] = 1024 * kib
    return figures


def too_big(mesh: sk.Mesh, found: Found, seed: int) -> None:
    """A refusal halfway through an expression must leave its operands as they were."""
    x = pattern(sk, seed, (200, 150)) * 3
    found["want"] = digest({"": pattern(np, seed, (200, 150)) * 3 + 1})
    try:
        wide = sk.reshape(x, (-1, 1)) + sk.arange(10**6)
        wide.redistribute((sk.Replicate(),) * mesh.ndim)
        found["want"] = "a refusal"
    except sk.PlanError:
        wide = None
    found["got"] = digest({"": x + 1})


def cancel(mesh: sk.Mesh, found: Found, seed: int) -> None:
    """Work of about a minute is abandoned from another thread, and the mesh is used again."""

    def slowly(row: np.ndarray) -> np.ndarray:
        for _ in range(1200):
            time.sleep(0.05)
            sum(range(100_000))
        return row

    def keep_cancelling() -> None:
        while not has_left.wait(0.3 + seed % 7 / 10):  # the first may come before the wait
            cancels.append(time.monotonic())
            mesh.cancel()

    x, has_left, cancels = pattern(sk, seed, (200, 150)) * 3, threading.Event(), []
    split = (sk.Shard(0),) * mesh.ndim
    if seed % 2:
        rows = sk.ones((mesh.size, 4), placements=split)
        work = sk.apply_gufunc(slowly, "(i)->(i)", rows, output_dtypes=float)
    else:
        work = sk.sum(sk.sin(sk.arange(4e9 * mesh.size, placements=split)))
    canceller = threading.Thread(target=keep_cancelling)
    try:
        canceller.start()
        with contextlib.suppress(CancelledError):
            work.to_numpy()
    finally:
        has_left.set()
        del work
        if canceller.is_alive():
            canceller.join()
    found["got"] = digest({"": x + 1})
    found["want"] = digest({"": pattern(np, seed, (200, 150)) * 3 + 1})
    if cancels:
        found["cancelled_in"] = time.monotonic() - cancels[0]


def contents(xp: Any, name: str, token: int, scale: int) -> dict[str, Any]:
    shape = _FIELD_SHAPE if name == FIELD else (120 * scale + token % 97, 400 + token % 211)
    return derived(xp, pattern(xp, token, shape), token)


def derived(xp: Any, big: Any, token: int) -> dict[str, Any]:
    return {
        "big": big,
        "real": big[::3] / 7,
        "token": xp.asarray(token),
        "sum": xp.sum(big, axis=0),
    }


def save(mesh: sk.Mesh, found: Found, name: str, token: int, scale: int) -> None:
    with checking_what_is_kept(mesh, functools.partial(is_version, name, token, scale)):
        sk.save(contents(sk, name, token, scale), name)


def is_version(name: str, token: int, scale: int, arrays: Any) -> bool:
    return digest(arrays) == digest(contents(np, name, token, scale))


def load(mesh: sk.Mesh, found: Found, name: str, seed: int, scale: int) -> None:
    placements = tuple(random.Random(seed).choices(PLACEMENTS, k=mesh.ndim))
    arrays = sk.load(name, placements={"big": placements})
    token = int(arrays["token"])
    want = contents(np, name, token, scale)
    found |= {"got": digest(arrays), "want": digest(want), "token": token}


def select(mesh: sk.Mesh, found: Found, name: str, seed: int) -> None:
    """A part of a load, or of a formula of it, is read before anything has read the whole."""
    rng = random.Random(seed)
    arrays = sk.load(name, placements={"big": tuple(rng.choices(PLACEMENTS, k=mesh.ndim))})
    token, (rows, columns) = int(arrays["token"]), arrays["big"].shape
    row, column, step = rng.randrange(rows), rng.randrange(columns), rng.choice([1, 2, 7, -1, -3])
    picks = np.array(rng.choices(range(rows), k=9))
    selections = [
        lambda xp, x: x[row],
        lambda xp, x: x[row::step, : column + 1],
        lambda xp, x: (x * 3 - 1)[row : row + 1, column::step],
        lambda xp, x: (x % 1009)[picks],
        lambda xp, x: (x.T + 1)[column, ::step],
        lambda xp, x: xp.sum(x, axis=0)[column::step],
        lambda xp, x: xp.concat([x, -x])[row : row + rows : 5, column],
        lambda xp, x: (x - x[row])[::step, column],
    ]
    chosen = dict(zip("ab", rng.sample(selections, 2)))
    theirs = pattern(np, token, (rows, columns))
    found["got"] = digest({key: part(sk, arrays["big"]) for key, part in chosen.items()})
    found["want"] = digest({key: part(np, theirs) for key, part in chosen.items()})
    found |= {"token": token, "is_partial": True}


class Residents:
    """Arrays of every origin that live as long as the mesh, and so must come back with it."""

    _SHAPE = 257, 190

    def __init__(self, mesh: sk.Mesh, seed: int, owner: str, files: str | None) -> None:
        def add_rank_zero(comm: Any, shard: np.ndarray) -> np.ndarray:
            return shard + comm.all_reduce(np.array(int(comm.rank == 0)), axis=None)

        data, self._name = pattern(np, seed, self._SHAPE), f"{owner}/state"
        given = sk.asarray(data, placements=(sk.Shard(0), sk.Shard(1)))
        self._pairs = {
            "state": (given + 0, data),
            "formula": (given * 3 + 1, data * 3 + 1),
            "partial": (given.sum(axis=0), data.sum(axis=0)),
            "sorted": (sk.sort(given % 1009, axis=0), np.sort(data % 1009, axis=0)),
            "masked": (given[given % 3 == 0], data[data % 3 == 0]),
        }
        mapped = sk.local_map(add_rank_zero, given * 2, placements=given.placements)
        self._pairs["mapped"] = mapped, data * 2 + 1
        if files:
            sk.to_zarr(given - 5, path := f"{files}/{owner}-{seed}.zarr")
            self._pairs["opened"] = sk.open_zarr(path), data - 5

    def step(self, mesh: sk.Mesh, found: Found, seed: int) -> None:
        def advance(xp: Any, state: Any, formula: Any) -> Any:
            state = (xp.roll(state, 1, axis=seed % 2) * 5 + formula) % _PRIME
            state[seed % 100, 3:9] = seed
            return state

        sides = zip((sk, np), self._pairs["state"], self._pairs["formula"])
        self._pairs["state"] = tuple(advance(*side) for side in sides)
        if seed % 5 == 0:
            sk.save(self._pairs["state"][0], self._name)
        if seed % 3 == 0:
            self.read(mesh, found)

    def read(self, mesh: sk.Mesh, found: Found) -> None:
        found["want"] = digest({name: theirs for name, (_, theirs) in self._pairs.items()})
        found["got"] = digest({name: ours + 0 for name, (ours, _) in self._pairs.items()})
