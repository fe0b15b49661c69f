"""Build the release, install it as a user would, and test what was installed.

    python -m tests.release.installed newest    # the newest Python here, and no pins
    python -m tests.release.installed oldest    # the oldest Python and dependencies allowed

Any further arguments go to pytest, in the place of the sample, and every extra is then installed.
"""

import os
import re
import shutil
import subprocess
import sys
import tarfile
import tempfile
import tomllib
import zipfile
from pathlib import Path

from packaging.requirements import Requirement
from packaging.specifiers import SpecifierSet
from packaging.version import Version

ROOT = Path(__file__).parents[2]
PROJECT = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]
EXTRAS = "xarray", "netcdf", "s3"
EVERY_EXTRA = *EXTRAS, "bench", "dev", "examples", "mpi", "packages", "ray"
TOOLS = (
    "pytest pytest-timeout pytest-xdist hypothesis psutil scipy fsspec moto[s3] flask flask-cors"
    " h5netcdf"
)
# What leans hardest on other libraries and on Python itself.
SAMPLE = """
    tests/release/test_readme.py tests/test_main_job.py
    tests/io/store/test_round_trips.py tests/io/formats/test_files.py
    tests/api/functions/test_against_numpy.py
    tests/release/cases_numpy_and_scipy.py tests/release/cases_pythons.py
    tests/io/formats/cases_other_writers.py tests/io/formats/test_wrapper.py
    tests/io/formats/test_hdf5_layouts.py tests/io/formats/cases_pickled_and_open_files.py
    tests/io/formats/test_stale.py::test_a_replaced_netcdf_file_is_noticed_as_it_is_chunked
    tests/chaos/test_ctrl_c.py::test_ctrl_c_at_each_point_of_a_wait_leaves_no_lock_held
    tests/chaos/test_ctrl_c.py::test_a_second_ctrl_c_within_the_firsts_handler_leaves_no_lock_held
    tests/chaos/test_ctrl_c.py::test_ctrl_c_ends_a_wait_for_a_lock_that_is_never_freed
"""
WITH_NO_EXTRAS = """
import skerry as sk
sk.init_store("store")
with sk.Mesh(2, machines=2, store="store"):
    sk.save(sk.arange(10**6) * 2 + 1, "odd")
    assert int(sk.load("odd").sum()) == 10**12
"""


def run(*command, cwd=ROOT, quiet=True):
    settings = os.environ | {"OPENBLAS_NUM_THREADS": "1"}
    for name in ("PYTHONDONTWRITEBYTECODE", "PYTHONPATH"):
        settings.pop(name, None)
    ended = subprocess.run(command, cwd=cwd, env=settings, text=True, capture_output=quiet)
    if ended.returncode:
        sys.exit(f"{ended.stdout or ''}{ended.stderr or ''}failed: {' '.join(map(str, command))}")
    return ended.stdout


def pythons():
    """Each interpreter here that the package allows and that can install it, by version."""
    pyenv = Path(os.environ.get("PYENV_ROOT", "~/.pyenv")).expanduser()
    folders = [*map(Path, os.get_exec_path()), *pyenv.glob("versions/*/bin")]
    paths = (path for folder in folders for path in folder.glob("python3.*"))
    found = {}
    for path in [sys.executable, *(x for x in paths if re.fullmatch(r"python3\.\d\d", x.name))]:
        question = "import ensurepip, platform; print(platform.python_version())"
        answer = subprocess.run([path, "-c", question], text=True, capture_output=True)
        if not answer.returncode and answer.stdout in SpecifierSet(PROJECT["requires-python"]):
            found.setdefault(Version(answer.stdout), path)
    return found or {Version(sys.version.split()[0]): sys.executable}


def build(folder):
    """The wheel, which is made from the source archive. Each must hold all that it should."""
    run(sys.executable, "-m", "build", "--outdir", folder)
    (archive,), (wheel,) = folder.glob("*.tar.gz"), folder.glob("*.whl")
    with tarfile.open(archive) as source, zipfile.ZipFile(wheel) as built:
        in_archive = {name.partition("/")[2] for name in source.getnames()}
        in_wheel = {f"src/{name}" for name in built.namelist()}
    is_clone = (ROOT / ".git").exists()
    tracked = run("git", "ls-files").splitlines() if is_clone else in_archive - {"PKG-INFO"}
    wanted = {name for name in tracked if (ROOT / name).is_file()}
    missing = (wanted - in_archive) | ({x for x in wanted if x.startswith("src/")} - in_wheel)
    if missing:
        sys.exit(f"the release lacks {', '.join(sorted(missing))}")
    return wheel


def lowest_versions():
    extras = (line for name in EVERY_EXTRA for line in PROJECT["optional-dependencies"][name])
    for requirement in map(Requirement, (*PROJECT["dependencies"], *extras)):
        for bound in requirement.specifier:
            if bound.operator == ">=":
                yield f"{requirement.name}=={bound.version}"
    # s3fs and moto must agree on these, and an old pip searches for many minutes if they are free.
    yield from re.findall(r"^\w*boto\w*==.*", (ROOT / "constraints.txt").read_text(), re.M)


def main(age, *tests):
    found = pythons()
    version = {"newest": max, "oldest": min}[age](found)
    with tempfile.TemporaryDirectory(prefix="skerry-") as name:
        folder = Path(name)
        wheel, programs, pins = build(folder), folder / "venv" / "bin", folder / "pins.txt"
        pins.write_text("\n".join(lowest_versions()) if age == "oldest" else "")
        run(found[version], "-m", "venv", programs.parent)
        install = programs / "pip", "install", "--no-compile", "--constraint", pins
        run(*install, wheel)
        run(programs / "skerry", "--help", cwd=folder)
        run(programs / "python", "-c", WITH_NO_EXTRAS, cwd=folder)
        run(*install, f"{wheel}[{','.join(EVERY_EXTRA if tests else EXTRAS)}]", *TOOLS.split())
        for theirs in folder.glob("venv/lib/*/site-packages/tests"):
            shutil.rmtree(theirs)  # GCM-Filters installs its own, which would hide ours.
        shown = re.findall(r"^(?:numpy|zarr|xarray)==.*", run(programs / "pip", "freeze"), re.M)
        print(f"Testing {wheel.name} on Python {version}, with {', '.join(shown)}", flush=True)
        run(programs / "pytest", "-q", "-n", "3", *(tests or SAMPLE.split()), quiet=False)


if __name__ == "__main__":
    main(*sys.argv[1:])
