"""Making unlike processors give the same bits, and checking that they do.

NumPy and its BLAS choose their loops by the processor, and the loops round differently. Both can
be held to an older instruction set through the environment that an agent starts in.
"""

import contextlib
import hashlib
import os
import platform
import sys
from collections.abc import Mapping, Sequence
from importlib import import_module

import numpy as np

import skerry

# The features that each needs, its BLAS kernel, and the NumPy loops that go beyond it.
_LEVELS = {
    "x86-64-v4": (("AVX512_SKX",), "SkylakeX", ("AVX512_CL", "AVX512_CN", "AVX512_I", "AVX512_SP")),
    "x86-64-v3": (("AVX2", "FMA3"), "Haswell", ("AVX512", "X86_V4")),
    "x86-64-v2": (("SSE42",), "Nehalem", ("AVX", "F16C", "FMA", "X86_V3", "X86_V4")),
}
LEVELS = tuple(_LEVELS)
_PACKAGES = "scipy", "pandas", "xarray", "flox", "cftime", "zarr", "numcodecs", "netCDF4", "h5py"
# These choose the loops of NumPy, BLAS and the C library, and local workers inherit them.
TUNING = "NPY_", "OPENBLAS_", "MKL_", "GLIBC_TUNABLES", "LD_PRELOAD"
# Workers take the script's seed for hashing strings. One that Python drew cannot be passed on.
_SEED = "" if sys.flags.ignore_environment else os.environ.get("PYTHONHASHSEED", "")
HASH_SEED = int(_SEED) % 2**32 if _SEED.isdecimal() else 0


def instruction_sets() -> tuple[str, ...]:
    """What this machine can run, best first. The first is its own kind of processor, unpinned."""
    features = import_module("numpy._core._multiarray_umath").__cpu_features__
    processor = _processor(), sorted(features.items()), os.environ.get("OPENBLAS_CORETYPE")
    levels = [
        name  # from 2.4, NumPy knows the levels by name
        for name, (needs, _, _) in _LEVELS.items()
        if features.get(f"X86_V{name[-1]}", all(map(features.get, needs)))
    ]
    return f"native {platform.machine()} {_digest(repr(processor).encode())}", *levels


def environment(instruction_set: str | None) -> dict[str, str]:
    if instruction_set is None or instruction_set not in _LEVELS:
        return {}
    _, kernel, beyond = _LEVELS[instruction_set]
    loops = import_module("numpy._core._multiarray_umath").__cpu_dispatch__
    pins = {
        "OPENBLAS_CORETYPE": kernel,
        "NPY_DISABLE_CPU_FEATURES": " ".join(name for name in loops if name.startswith(beyond)),
    }
    if instruction_set == "x86-64-v2":  # the C library, too, has loops that fuse multiply and add
        pins["GLIBC_TUNABLES"] = "glibc.cpu.hwcaps=-AVX2,-FMA,-FMA4"
    return pins


def tuning() -> dict[str, str]:
    return {name: value for name, value in os.environ.items() if name.startswith(TUNING)}


def versions() -> dict[str, str]:
    """What must be the same in the driver and on every machine."""
    python = ".".join(map(str, sys.version_info[:2]))
    return {"Skerry": f"{skerry.__version__}+{SOURCE}", "NumPy": np.__version__, "Python": python}


def packages(names: Sequence[str] = _PACKAGES) -> dict[str, str]:
    """The versions of those that our own steps import. They must agree wherever they are installed.
    A step that needs one which is missing raises by itself."""
    from importlib import metadata  # It is slow to import, and workers do not need it.

    found = {}
    for name in names:
        with contextlib.suppress(metadata.PackageNotFoundError):
            found[name] = metadata.version(name)
    return found


def sample() -> dict[str, str]:
    """Digests of a few results, which catch what pinning missed, such as another BLAS."""
    x = (np.arange(1.0, 1 + 420 * 420) * 0.6180339887498949 % 1 + 0.01).reshape(420, 420)
    few, single = x[:8] * 30, x.astype(np.float32)
    results: dict[str, np.ndarray] = {
        name: np.stack([getattr(np, name)(few), getattr(np, name)(few.astype(np.float32))])
        for name in ("exp", "log", "sin", "cos", "tanh", "arctan", "cbrt")
    }
    results |= {
        "pow": few**1.7,
        "sum": x.sum(1),
        "dot": np.stack([x @ x[0], x[0] @ x]),
        "matmul": np.stack([x[:64] @ x, single[:64] @ single]),
        "solve": np.linalg.solve(x[:96, :96] + np.eye(96), x[:96, 0]),
    }
    return {name: _digest(result.tobytes()) for name, result in results.items()}


def difference(ours: Mapping[str, str], theirs: Mapping[str, str]) -> list[str]:
    return [name for name in ours if ours[name] != theirs.get(name)]


def _processor() -> list[str]:
    with open("/proc/cpuinfo") as lines:
        first = lines.read(2**12).partition("\n\n")[0].splitlines()
    return [line for line in first if line.startswith(("vendor_id", "cpu family", "CPU part"))]


def _digest(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()[:8]


def digest_of_source() -> str:
    """Many commits share a version number, so only the code itself can tell them apart."""
    digest = hashlib.sha256()
    for folder, below, names in os.walk(os.path.dirname(skerry.__file__)):
        below[:] = sorted(set(below) - {"__pycache__"})
        for name in sorted(x for x in names if x.endswith(".py") and not x.startswith(".")):
            with open(os.path.join(folder, name), "rb", buffering=0) as file:
                digest.update(file.read() + b"\0")
    return digest.hexdigest()[:8]


SOURCE = digest_of_source()  # It is taken now, as the files may be upgraded under this process.
