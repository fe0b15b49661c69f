"""Where the main job's `run` goes: each step's time on the mean rank, and the gaps between them.

    python benchmarks/breakdown.py --size medium --mesh 4x8

It takes `main_job.py`'s options. A gap is time in which a worker had no instruction to run, so it
is the driver's. The floor at the end is one pass over the ensemble in place, on all ranks at once.
"""

import json
import sys
import tempfile
import time
import warnings
from collections import Counter, defaultdict
from pathlib import Path

import main_job
import reanalysis

import skerry as sk

_ROWS, _TURNS = 14, 5


def summarise(trace: Path, ranks: int) -> None:
    turns = defaultdict[str, Counter[int]](Counter)
    waited, seen, ends = Counter[str](), Counter[tuple[int, str]](), dict[int, int]()
    line = ""
    for event in json.loads(trace.read_text())["traceEvents"]:
        if event["ph"] != "X" or (track := event["tid"]) == 1:
            continue
        if event["cat"] == "line":
            line = event["name"].split()[0]
            continue
        step, gap = f"{line} {event['name']}", event["ts"] - ends.get(track, 0)
        for name, micros in ((f"gap before {step}", gap), (step, event["dur"])):
            turns[name][seen[track, name]] += micros
            seen[track, name] += 1
        waited[step] += round(1000 * event["args"].get("ms waiting", 0))
        ends[track] = event["ts"] + event["dur"]
    print("   ms waiting  step, and its first turns")
    for name in sorted(turns, key=lambda name: -turns[name].total())[:_ROWS]:
        figures = turns[name].total(), waited[name], *list(turns[name].values())[:_TURNS]
        total, waiting, *first = (round(micros / ranks / 1000) for micros in figures)
        print(f"{total:5} {waiting:7}  {name} {first}")


def main(argv: list[str]) -> None:
    warnings.filterwarnings("ignore", "this store is one folder")
    with tempfile.TemporaryDirectory(prefix="skerry-store-") as folder:
        options, trace = main_job.prepared(argv, f"{folder}/store"), Path(folder, "trace.json")
        with main_job.open_mesh(options) as mesh:
            inputs = sk.load(main_job.name_of(options, "inputs"))
            mesh.wait()
            with sk.record_trace(trace, ranks=range(mesh.size)):
                began = time.perf_counter()
                results = reanalysis.run(sk, **inputs)
                mesh.wait()
                seconds = time.perf_counter() - began
            summarise(trace, mesh.size)
            ensemble, passes = results.pop("ensemble"), []
            for _ in range(_TURNS):
                began = time.perf_counter()
                ensemble = ensemble + 1.0
                mesh.wait()
                passes.append(time.perf_counter() - began)
    print(f"run {seconds:.2f} s; one pass {1000 * min(passes):.0f} ms")


if __name__ == "__main__":
    main(sys.argv[1:])
