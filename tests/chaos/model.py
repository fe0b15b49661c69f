"""A long job as an analyst writes it: a state that is overwritten in place, step after step, from a
loaded field that other drivers keep saving over. NumPy does the same beside it."""

import random
from typing import Any

import numpy as np

import skerry as sk
from tests.chaos import jobs
from tests.chaos.jobs import Found
from tests.support.stores import checking_what_is_kept

_PRIME = 1_000_003


def _stencil(xp: Any, x: Any, field: Any) -> Any:
    return xp.roll(x, 1, axis=0) + xp.roll(x, -1, axis=1) * 3 + field


def _formula(xp: Any, x: Any, field: Any) -> Any:
    return xp.where(x % 3 == 0, x * 7 + 1, field - x)


def _anomaly(xp: Any, x: Any, field: Any) -> Any:
    return x * 5 - xp.sum(x, axis=0) + xp.max(field, axis=1, keepdims=True)


def _scan(xp: Any, x: Any, field: Any) -> Any:
    return xp.cumsum(x, axis=0) + field[::-1]


def _sorted(xp: Any, x: Any, field: Any) -> Any:
    return xp.sort(x, axis=0) + field


def _patched(xp: Any, x: Any, field: Any) -> Any:
    x = x + 1
    x[1:-1] += x[2:] - field[:-2]
    return x


def _moved(xp: Any, x: Any, field: Any) -> Any:
    return (x.redistribute(x.placements[::-1]) if xp is sk else x) * 3 + field


_STEPS = _stencil, _stencil, _formula, _anomaly, _scan, _sorted, _patched, _moved


class Model:
    """Each pair is ours and NumPy's. A pair is replaced in one assignment, which Ctrl-C cannot
    split, and before anything is read, so that the old state's memory may take the new."""

    def __init__(self, owner: str) -> None:
        self._name = f"{owner}/model"
        self._field: tuple[dict[str, Any], dict[str, Any]] | None = None
        self._state: tuple[Any, Any] | None = None

    @property
    def has_field(self) -> bool:
        return self._field is not None

    def hold(self, mesh: sk.Mesh, found: Found, name: str, seed: int) -> None:
        """A load of which only the token is read for now."""
        placements = tuple(random.Random(seed).choices(jobs.PLACEMENTS[:2], k=mesh.ndim))
        ours = sk.load(name, placements={"big": placements})
        token = int(ours["token"])
        self._field, found["token"] = (ours, jobs.contents(np, name, token, 1)), token

    def update(self, mesh: sk.Mesh, found: Found, name: str, token: int) -> None:
        """Save over the field with arrays that were made from it, and go on with those."""
        theirs = jobs.contents(np, name, token, 1)
        big = self._field[0]["big"] - self._field[0]["token"] + token
        self._field = jobs.derived(sk, big, token), theirs
        del big
        with checking_what_is_kept(mesh, lambda kept: jobs.digest(kept) == jobs.digest(theirs)):
            sk.save(self._field[0], name)

    def advance(self, mesh: sk.Mesh, found: Found, seed: int) -> None:
        rng = random.Random(seed)
        steps = rng.choices(_STEPS, k=rng.randint(1, 5))

        def run(xp: Any, side: int) -> Any:
            field = self._field[side]["big"]
            x = self._state[side] if self._state else field % _PRIME
            for step in steps:
                x = step(xp, x, field) % _PRIME
            return x

        theirs = run(np, 1)
        self._state = run(sk, 0), theirs
        if rng.random() < 0.25:
            sk.save(self._state[0], self._name)
            if rng.random() < 0.7:
                self._state = sk.load(self._name), theirs
                if rng.random() < 0.3:
                    mesh._store.remove(self._name)
        if rng.random() < 0.5:
            self.review(mesh, found)

    def review(self, mesh: sk.Mesh, found: Found) -> None:
        for side, key in enumerate(("got", "want")):
            arrays = dict(self._field[side]) if self._field else {}
            found[key] = jobs.digest(arrays | ({"state": self._state[side]} if self._state else {}))
