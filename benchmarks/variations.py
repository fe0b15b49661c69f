"""Time the main job's `run` after each of thirteen small changes to it, at about 2 GB.

    python benchmarks/variations.py --mesh 4x8 --seed 1

Each has a new mesh, and is first checked against NumPy on a small ocean. The large run's last
spread is printed too, so that two versions can be compared.
"""

import argparse
import inspect
import time
import types

import numpy as np
import reanalysis
from main_job import shape_of

import skerry as sk

_NORTH = "xp.concat([t[:, :, 1:, :], t[:, :, -1:, :]], axis=2)"
_WEIGHTS, _FLAT = "(1.05 * shrink + shift)", "xp.reshape(anomalies, (members, -1))"
_UPDATE = f"{_WEIGHTS}.mT @ {_FLAT}"
EDITS = {
    "unchanged": ("", ""),
    **{f"{steps} forecast steps": ("range(3)", f"range({steps})") for steps in (2, 4, 8)},
    "north by pad": (_NORTH, "xp.pad(t, ((0, 0), (0, 0), (0, 1), (0, 0)), 'edge')[:, :, 1:]"),
    "vertical mixing": ("- 4.0 * t)", "- 4.0 * t) + 0.01 * (xp.roll(t, 1, axis=1) - t)"),
    "update by tensordot": (_UPDATE, f"xp.tensordot({_WEIGHTS}.mT, anomalies, 1)"),
    "update by einsum": (_UPDATE, f"xp.einsum('mn,mzyx->nzyx', {_WEIGHTS}, anomalies)"),
    "update transposed": (_UPDATE, f"({_FLAT}.mT @ {_WEIGHTS}).mT"),
}
ENSEMBLES = {f"{m} members": (m, depths) for m, depths in ((49, 5), (64, 4), (65, 4), (100, 3))}


def edited(old: str, new: str) -> types.ModuleType:
    source, job = inspect.getsource(reanalysis), types.ModuleType("job")
    assert old in source
    exec(source.replace(old, new), vars(job))
    return job


def check(job: types.ModuleType, size: tuple[int, ...], seed: int) -> None:
    got, wanted = (job.run(xp, **job.inputs(xp, size, seed)) for xp in (sk, np))
    for name, want in wanted.items():
        if not np.abs(got[name].to_numpy() - want).max() <= job.RTOL * np.abs(want).max():
            raise SystemExit(f"WRONG: {name} differs from NumPy's")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("--mesh", type=shape_of, default="4x8")
    parser.add_argument("--ocean", type=shape_of, default="724x1444", help="YxX")
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    for name in *EDITS, *ENSEMBLES:
        job, ensemble = edited(*EDITS.get(name, ("", ""))), ENSEMBLES.get(name, (32, 8))
        with sk.Mesh(options.mesh) as mesh:
            check(job, (*ensemble, 24, 48), options.seed)
            inputs = job.inputs(sk, (*ensemble, *options.ocean), options.seed)
            inputs = {key: x.persist() for key, x in inputs.items()}
            mesh.wait()
            began = time.perf_counter()
            results = job.run(sk, **inputs)
            mesh.wait()
            seconds = time.perf_counter() - began
            print(f"{name:20} {seconds:5.2f} s, spread {float(results['spread'][-1]):.12f}")


if __name__ == "__main__":
    main()
