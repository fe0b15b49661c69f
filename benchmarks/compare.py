"""Skerry beside its peers on this machine, taking turns, with every answer checked.

    python benchmarks/compare.py                      # every trial, three rounds
    python benchmarks/compare.py small medium/jax     # a group, and one trial

The peers run from .venv-peers, which `make bench` sets up. Each trial is a fresh process. The
results file has one record for each group, so that figures compared come from one sitting:
a group that is run replaces its whole record. chart.py draws the file.
"""

import argparse
import json
import os
import re
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

import reanalysis

HERE = Path(__file__).resolve().parent
RESULTS = HERE / "results.json"
PEER_MEMORY_GIB = 0.85 * os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") / 2**30
Figures = dict[str, float]


def output_of(*command: object, seed: int) -> str:
    env = os.environ | {"PEERS_SEED": str(seed)}
    done = subprocess.run(list(map(str, command)), env=env, capture_output=True, text=True)
    if done.returncode:
        raise ChildProcessError(f"{command} failed:\n{done.stderr[-2000:]}{done.stdout[-2000:]}")
    return done.stdout


def peer_report(arguments: str, seed: int) -> dict:
    python = HERE.parent / ".venv-peers/bin/python"
    command = python, HERE / "peers/run.py", *arguments.split(), "--time-limit", 1800
    return json.loads(output_of(*command, "--memory-limit", PEER_MEMORY_GIB, seed=seed))


def peer(arguments: str, seed: int) -> Figures:
    report = peer_report(arguments, seed)
    figures = {"run": report["seconds"], "peak_gib": report["peak_gib"]}
    if left_out := reanalysis.CYCLES - report["cycles"]:
        figures["run"] += left_out * report["last_cycle_seconds"]
        figures["extrapolated_from"] = report["cycles"]
    if "compile_seconds" in report:
        figures["compile"] = report["compile_seconds"]
    return figures


def skerry(arguments: str, seed: int, checkout: Path = HERE.parent) -> Figures:
    command = checkout / ".venv/bin/python", checkout / "benchmarks/main_job.py"
    with tempfile.TemporaryDirectory() as empty:  # so that a first run compiles its loops
        cold = "env", f"XDG_CACHE_HOME={empty}"
        text = output_of(*cold, *command, *arguments.split(), "--seed", seed, seed=seed)
    figures = {phase: float(s) for phase, s in re.findall(r"^(.+) ([\d.]+) s$", text, re.M)}
    for name, pattern in (("peak_gib", r"(\d+) bytes added"), ("idle_gib", r"idle memory (\d+)")):
        if found := re.search(pattern, text):
            figures[name] = int(found[1]) / 2**30
    return figures


def medians(report: dict) -> Figures:
    return {key: statistics.median(value) for key, value in report.items() if key.endswith("_us")}


def skerry_latency(seed: int) -> Figures:
    return medians(json.loads(output_of(sys.executable, HERE / "micro/latency.py", seed=seed)))


def bare_start(seed: int) -> Figures:
    """Until 512 Python processes have all imported NumPy. Their exits are not timed."""
    command = [sys.executable, "-c", "import numpy, os; os.write(1, b'.'); os.read(0, 1)"]
    env = os.environ | {"OPENBLAS_NUM_THREADS": "1"}
    (hold, release), (heard, ready) = os.pipe(), os.pipe()
    start = time.perf_counter()
    children = [subprocess.Popen(command, env=env, stdin=hold, stdout=ready) for _ in range(512)]
    with open(heard, "rb") as reports:
        reports.read(len(children))
    seconds = time.perf_counter() - start
    for descriptor in (hold, release, ready):
        os.close(descriptor)
    for child in children:
        child.wait()
    return {"start-up": seconds}


# Each peer's best settings were found by trying many: see journal/earlier-measurements.md.
KEEP = "--malloc keep"
TRIALS: dict[str, Callable[[int], Figures]] = {
    "small/skerry": partial(skerry, "--size small --warm"),
    "small/hand": partial(peer, "hand small"),
    "small/tiled": partial(peer, "tiled small"),
    "small/jax": partial(peer, f"jax small {KEEP}"),
    "small/dtensor": partial(peer, f"dtensor small --set layout=zm {KEEP}"),
    "small/dask": partial(peer, f"dask small --set mode=overlap {KEEP}"),
    "small/numpy": partial(peer, f"numpy small {KEEP}"),
    "medium/skerry": partial(skerry, "--size medium --warm"),
    "medium/hand": partial(peer, "hand medium"),
    "medium/tiled": partial(peer, "tiled medium"),
    "medium/jax": partial(peer, f"jax medium --set layout=yz {KEEP}"),
    # If its allocator kept every page, it would pass 107 GiB.
    "medium/dtensor": partial(peer, "dtensor medium --set layout=zm --cycles 3 --malloc huge"),
    "medium/dask": partial(peer, f"dask medium --set mode=overlap {KEEP}"),
    "medium/numpy": partial(peer, f"numpy medium --cycles 2 {KEEP}"),
    "latency/skerry": skerry_latency,
    "latency/dtensor": lambda seed: medians(peer_report("dtensor dispatch", seed)),
    "workers/4x8": partial(skerry, "--size medium --warm"),
    "workers/16x32": partial(skerry, "--size medium --warm --mesh 16x32"),
    "workers/bare": bare_start,
}


def machine() -> str:
    model = re.search(r"model name\s*: (.*)", Path("/proc/cpuinfo").read_text())
    return f"{len(os.sched_getaffinity(0))} cores of {model[1] if model else 'an unknown kind'}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("trials", nargs="*", help=f"groups, or any of: {' '.join(TRIALS)}")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--seed", type=int, default=int(time.time()) % 10_000)
    parser.add_argument("--baseline", type=Path, help="another checkout, after its `make setup`")
    parser.add_argument("--results", type=Path, default=RESULTS)
    parser.add_argument("--cache", help="keep inputs and expected results here, for later runs")
    options = parser.parse_args()
    if options.baseline:
        TRIALS["workers/baseline"] = partial(skerry, "--size medium", checkout=options.baseline)
    chosen = [
        name
        for name in TRIALS
        if not options.trials or {name, name.partition("/")[0]} & set(options.trials)
    ]
    if unknown := set(options.trials) - {*chosen, *(name.partition("/")[0] for name in chosen)}:
        parser.error(f"no such trial: {', '.join(unknown)}")

    earlier = json.loads(options.results.read_text()) if options.results.exists() else {}
    results: dict[str, dict] = {}
    failed = []
    with tempfile.TemporaryDirectory(prefix="skerry-compare-") as folder:
        os.environ["TMPDIR"] = options.cache or folder
        for name in chosen * options.rounds:
            try:
                figures = {key: round(x, 3) for key, x in TRIALS[name](options.seed).items()}
            except ChildProcessError as error:  # a peer out of memory must not cost the rest
                print(error, file=sys.stderr)
                failed.append(name)
                continue
            print(name, json.dumps(figures), flush=True)
            group, _, system = name.partition("/")
            blank = {"machine": machine(), "seed": options.seed, "runs": {}}
            results.setdefault(group, blank)["runs"].setdefault(system, []).append(figures)
    options.results.write_text(json.dumps(earlier | results, indent=1) + "\n")
    if failed:
        raise SystemExit(f"Failed, and left out of {options.results}: {', '.join(failed)}")


if __name__ == "__main__":
    main()
