"""Pyright, as a user's editor runs it, on the package as it is installed."""

import json
import shutil
import subprocess
import sys
import venv
from pathlib import Path

import numpy as np

import skerry as sk

SCRIPT = """
from typing import assert_type
import numpy as np
import skerry as sk
from skerry.linalg import inv

with sk.Mesh((2, 2), store="results", memory_limit="4 GiB") as mesh:
    x = sk.random.default_rng(0).normal(15, 3, (365, 180), placements=(sk.Shard(0), sk.Replicate()))
    x -= x.mean(axis=0)
    x[x > 3] = np.nan
    try:
        sk.save({"x": x}, "run")
    except (sk.MeshError, sk.StoreError, sk.PlanError):
        mesh.recover()
    for name, saved in sk.load("run").items():
        print(name.upper(), saved.placements, mesh.stats().bytes_moved, sk.explain(sk.sort, x))
    values, counts = sk.unique(x, return_counts=True)
    print(np.std(x), float(sk.open_zarr("sst.zarr", "sst").max()), x.astype(sk.float32).shape)
    assert_type(x.to_numpy(), np.ndarray)
    assert_type(x.flags.writeable, bool)
    assert_type(sk.linalg.svd(x, full_matrices=False).S, sk.Array)
    assert_type(sk.modf(x), tuple[sk.Array, sk.Array])
"""
ARRAYS = """
x + 1; 2 * x; x @ x.T; -x; abs(x); x > 0; x == 1; x[0]; x.T; x.real; x.mean(axis=0); x.reshape(-1)
sk.sqrt(x); sk.add.reduce(x); sk.where(x > 0, x, 0); sk.zeros(3); sk.nanmean(x); sk.fft.rfft(x)
inv(x); sk.linalg.qr(x).Q
sk.concat([x, x]); sk.random.normal(size=3); x.redistribute(x.placements)
"""
MISTAKES = "sk.Mesh(2, memory_limt=1)\nsk.mean(x, axes=0)\nx.no_such_method()\nsk.sqrt(x).upper()\n"


def test_pyright_accepts_a_script_knows_its_types_and_finds_its_mistakes(tmp_path):
    venv.create(tmp_path / "venv", symlinks=True)
    (packages,) = tmp_path.glob("venv/lib/*/site-packages")
    shutil.copytree(Path(sk.__file__).parent, packages / "skerry")
    (packages / "numpy").symlink_to(Path(np.__file__).parent)
    arrays = ARRAYS.strip().replace("\n", "; ").split("; ")
    script = SCRIPT + "".join(f"    assert_type({x}, sk.Array)\n" for x in arrays) + MISTAKES
    (tmp_path / "script.py").write_text(script)
    command = [sys.executable, "-m", "pyright", "--outputjson", "--pythonpath", "venv/bin/python"]
    ended = subprocess.run([*command, "script.py"], cwd=tmp_path, text=True, capture_output=True)
    found = {
        script.splitlines()[x["range"]["start"]["line"]]: x["message"]
        for x in json.loads(ended.stdout)["generalDiagnostics"]
    }
    assert list(found) == MISTAKES.splitlines(), json.dumps(found, indent=1)
