"""Runs drivers under faults, and checks their record against promises.md. It needs root.

    python -m tests.history.run --minutes 10 --seed 1 --out DIR

The last line is the verdict. The status is 1 after a violation, or if a run did not finish.
"""

import argparse
import functools
import os
import secrets
import shutil
import signal
import subprocess
import sys
from pathlib import Path

from tests.history import check, jobs
from tests.history.nemesis import Nemesis
from tests.history.world import ROLES, WORLDS
from tests.support import run_queue

_APART = "unshare", "--pid", "--fork", "--mount-proc", "--net", "--kill-child"
_INIT = "sh", "-c", '"$@"; exit $?', "init"  # it reaps orphans, and its end ends them all
_AUDIT = 25 * 60  # seconds that a world may take beyond its minutes


def run_world(name, options):
    import zarr

    path = os.environ.get("PYTHONPATH", "")
    if options.upgrade_from:
        os.environ["PYTHONPATH"] = str(options.upgrade_from.resolve(strict=True))
    world = WORLDS[name](options.out / name, f"{options.seed} {name}")
    run_queue.watch(functools.partial(world.record.add, "run_queue"))
    if options.upgrade_from:
        world.save_before_the_upgrade()
        os.environ["PYTHONPATH"] = path
        world.restart()
    else:
        world.begin_store()
    archive = world.folder / "files" / "archive.zarr"
    zarr.create_array(archive, data=jobs.archive(), chunks=(8, 20, 70))
    for _ in range(options.burners):
        world.spawn(["sh", "-c", "while :; do :; done"], "burners")
    world.episodes = options.episodes or world.episodes
    roles = [role for role in options.drivers if role in world.roles]
    paths = world.paths if len(roles) == len(world.roles) else ()
    Nemesis(world, options.minutes, roles, world.faults or options.faults, paths).run()


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--minutes", type=float, default=10, help="of faults; an audit follows")
    parser.add_argument("--seed", type=int, default=secrets.randbelow(10**6), help="new by default")
    parser.add_argument("--out", type=lambda text: Path(text).resolve(), help="a new folder")
    parser.add_argument("--worlds", default=",".join(WORLDS), help="these run at the same time")
    names = {"type": lambda text: text.split(","), "metavar": "NAME,..."}
    parser.add_argument("--drivers", **names, default=list(ROLES), help=f"of {', '.join(ROLES)}")
    parser.add_argument(
        "--episodes", **names, default=[], help="only these, where a driver has any"
    )
    parser.add_argument("--faults", **names, default=[], help="only these of machines, in turn")
    parser.add_argument("--burners", type=int, default=1, help="busy loops in each world")
    # This puts two formats in one store. It is off since it needs a checkout of an earlier
    # release. Turn it on after any change to the store. See journal/promise-checks.md.
    parser.add_argument("--upgrade-from", type=Path, metavar="SRC", help="a release's src folder")
    parser.add_argument("--inside", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.inside:
        return run_world(options.inside, options)
    options.out = options.out or Path(f"build/history/{options.seed}").resolve()
    print(f"seed {options.seed}, recorded in {options.out}", flush=True)
    folders = [options.out / name for name in options.worlds.split(",")]
    limit = "timeout", "--foreground", "--signal=KILL", str(60 * options.minutes + _AUDIT)
    running = []
    shares = run_queue.pinned([1 + WORLDS[x.name].hosts_workers for x in folders])
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    try:
        for folder, pinned in zip(folders, shares):
            folder.mkdir(parents=True)
            words = sys.executable, "-m", "tests.history.run", *sys.argv[1:]
            words += f"--seed={options.seed}", f"--out={options.out}", f"--inside={folder.name}"
            running.append(subprocess.Popen([*pinned, *_APART, *_INIT, *limit, *words]))
        for process in running:
            process.wait()
    finally:
        for process in running:
            process.kill()
            process.wait()
    is_clean = check.report(folders)
    for folder in folders if is_clean else ():  # the disks are kept as evidence otherwise
        for path in folder.iterdir():
            if path.is_dir() and path.name != "logs":
                shutil.rmtree(path, ignore_errors=True)
    sys.exit(0 if is_clean else 1)


if __name__ == "__main__":
    main()
