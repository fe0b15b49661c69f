"""A pytest plug-in that runs other packages' own tests on a mesh that shards everything.

    python -m tests.suites.on_a_mesh SUITE [pytest's options]    # xarray, numpy, scipy or sklearn

`for_SUITE.py` says which tests, and how our arrays get into them. Those listed in
`expected_failures/SUITE.txt` must fail, so a list can only shrink. One that passes "by chance"
may do either. See `make suites`.
"""

import importlib
import os
import re
import sys
import sysconfig
from pathlib import Path

import pytest

import skerry as sk


def suite_named(name):
    return importlib.import_module(f"tests.suites.for_{name}")


def pytest_addoption(parser):
    parser.addoption("--suite")


def pytest_configure(config):
    """Some tests make their arrays as they are collected, so the mesh must be there first."""
    if getattr(config.option, "numprocesses", None):
        return  # this process only hands the tests out
    mesh = sk.Mesh((2, 2), shard_above=0).__enter__()
    config.add_cleanup(lambda: mesh.__exit__(None, None, None))
    suite_named(config.option.suite).prepare()


def expected_failures(suite):
    """Each test's name, and the reason that heads its paragraph."""
    reasons = {}
    text = (Path(__file__).with_name("expected_failures") / f"{suite}.txt").read_text()
    for paragraph in text.split("\n\n"):
        lines = paragraph.strip().splitlines()
        reason = " ".join(line[2:] for line in lines if line.startswith("#"))
        reasons |= {line: reason for line in lines if not line.startswith("#")}
    return reasons


def name_of(item):
    return re.sub(r"^.*site-packages/", "", f"{item.path}::{item.nodeid.partition('::')[2]}")


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config, items):
    """A name without its parameters stands for all of them."""
    reasons = expected_failures(config.option.suite)
    items[:] = filter(suite_named(config.option.suite).adapt, items)
    for item in items:
        name = name_of(item)
        if reason := reasons.get(name) or reasons.get(name.partition("[")[0]):
            item.add_marker(
                pytest.mark.xfail(reason=reason, strict="by chance" not in reason), append=False
            )


if __name__ == "__main__":
    name, *options = sys.argv[1:]
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    if name in ("scipy", "sklearn"):
        os.environ["SCIPY_ARRAY_API"] = "1"
    suite, installed = suite_named(name), Path(sysconfig.get_path("purelib"))
    settings = "-c", os.devnull, "--rootdir", installed, "-p", "no:cacheprovider", "-W", "ignore"
    with_us = sys.executable, "-m", "pytest", "-q", "-p", __spec__.name, f"--suite={name}"
    chosen = *suite.OPTIONS, *options, *(installed / path for path in suite.PATHS)
    os.execv(sys.executable, [*with_us, "--timeout=300", *settings, *chosen])
