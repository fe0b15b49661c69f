"""Run many seeds and count what came of them, or print the trace of one."""

import argparse
import hashlib
import multiprocessing
import sys
from collections import Counter, defaultdict
from functools import partial

from tests.cluster.simulator import paths
from tests.cluster.simulator.running import run_seed
from tests.cluster.simulator.scenarios import scenario_of
from tests.cluster.simulator.script import FINISHED
from tests.cluster.simulator.trace import gist


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.cluster.simulator", description=__doc__)
    parser.add_argument("--seeds", type=int, default=300, help="how many to run")
    parser.add_argument("--first", type=int, default=0, help="the seed to begin with")
    parser.add_argument("--machines", type=int, help="by default, each seed chooses from 2 to 12")
    parser.add_argument("--jobs", type=int, default=1, help="processes to run them in")
    parser.add_argument("--digests", action="store_true", help="print each seed's, to compare")
    parser.add_argument("--trace", type=int, metavar="SEED", help="print one seed's messages")
    options = parser.parse_args()
    if options.trace is not None:
        print(scenario_of(options.trace, options.machines))
        result = run_seed(options.trace, options.machines, print)
        print(f"outcome: {result.outcome}\ndigest: {result.digest}")
        sys.exit(result.violation)
    seeds = range(options.first, options.first + options.seeds)
    with multiprocessing.Pool(options.jobs) as pool:
        results = dict(zip(seeds, pool.map(partial(run_seed, machines=options.machines), seeds, 1)))
    if options.digests:
        print(*(f"{seed} {result.digest}" for seed, result in results.items()), sep="\n")
    summarise(results)
    sys.exit(any(result.violation for result in results.values()))


def verdict(result):
    if result.violation:
        return f"VIOLATION {gist(result.violation)}"
    if result.outcome == FINISHED:
        return FINISHED
    if not result.scenario.recovers:
        return "raised, as it was asked to"
    refusals = [line.partition("can have no successor: ")[2] for line in result.log]
    return f"restart: {gist([result.outcome, *filter(None, refusals)][-1])}"


def summarise(results):
    reached = Counter(path for result in results.values() for path in result.paths)
    print("Seeds that reached each path:")
    for path in sorted(paths.ALL | reached.keys()):
        print(f"{reached[path]:7}  {path}")
    outcomes = defaultdict(list)
    for seed, result in results.items():
        outcomes[verdict(result)].append(seed)
    print("Outcomes, each with its first seeds:")
    for outcome, seeds in sorted(outcomes.items(), key=lambda x: -len(x[1])):
        print(f"{len(seeds):7}  {outcome}  {seeds[:4]}")
    digests = " ".join(result.digest for result in results.values())
    print(f"Digest of all: {hashlib.sha256(digests.encode()).hexdigest()[:16]}")


if __name__ == "__main__":
    main()
