"""Checks what a user meets who upgrades or installs. It needs a clone with its history.

    python -m tests.release.upgrading [stores] [examples] [wheel] [demo]

With no argument it runs all four. It goes on after a failure, and lists them at the end.
"""

import contextlib
import json
import logging
import os
import re
import subprocess
import sys
import sysconfig
import tempfile
import time
from pathlib import Path

import boto3
from moto.server import ThreadedMotoServer

from tests.release.installed import ROOT, build, pythons
from tests.support.clusters import free_ports

HERE = Path(__file__).parent
RELEASES = "212931b", "1df7273", "444eece", "12385896"
KINDS = "folder", "machines", "bucket", "disks", "nodes"
# Prints each public name, each argument of a mesh, and each command's options.
INTERFACE = """
import inspect, click, skerry as sk, skerry.tools.cli as cli
def show(name, command):
    print(*(f"{name}:{word}" for option in command.params for word in option.opts), name)
    for part in command.list_commands(None) if isinstance(command, click.Group) else ():
        show(f"{name}:{part}", command.get_command(None, part))
show("skerry", next(x for x in vars(cli).values() if isinstance(x, click.Group)))
for owner in sk, sk.Array, sk.Mesh, sk.linalg, sk.fft, sk.random:
    names = getattr(owner, "__all__", None) or dir(owner)
    print(*(f"{owner.__name__}.{name}" for name in names if name[0] != "_"))
print(*(f"Mesh({name}=)" for name in inspect.signature(sk.Mesh).parameters))
"""


def run(*command, cwd, check=True, **settings):
    ended = subprocess.run(
        command, cwd=cwd, env=os.environ | settings, text=True, capture_output=True, timeout=1200
    )
    if check and ended.returncode:
        raise RuntimeError(f"{' '.join(map(str, command))} failed:\n{ended.stdout}{ended.stderr}")
    return ended.stdout.strip()


def unpack(commit, folder):
    """That commit's tree, and a Python that has its Skerry and our other packages."""
    (tree := folder / commit).mkdir()
    run("git", "archive", f"--output={folder}/tree.tar", commit, cwd=ROOT)
    run("tar", "xf", folder / "tree.tar", cwd=tree)
    run(sys.executable, "-m", "venv", "--without-pip", ".venv", cwd=tree)
    (packages,) = tree.glob(".venv/lib/*/site-packages")
    (packages / "old.pth").write_text(f"{tree}/src\n{sysconfig.get_path('purelib')}\n")
    return tree, tree / ".venv/bin/python"


@contextlib.contextmanager
def running(ready, *command, cwd):
    """A server, once it has printed `ready`. Gives that line."""
    with (
        tempfile.NamedTemporaryFile("r") as log,
        open(log.name, "w") as output,
        subprocess.Popen(command, cwd=cwd, stdout=output, stderr=output) as process,
    ):
        try:
            text, ends = "", time.monotonic() + 180
            while not (line := re.search(f".*{ready}.*\n", text := text + log.read())):
                if process.poll() is not None or time.monotonic() > ends:
                    raise RuntimeError(f"{command} did not start:\n{text}")
                time.sleep(0.1)
            yield line[0]
        finally:
            process.terminate()


@contextlib.contextmanager
def served(kind, python, folder, port):
    """The store's address and a mesh's options for it, with its servers running on `python`."""
    skerry = python, "-u", "-m", "skerry"
    with contextlib.ExitStack() as stack:
        if kind == "nodes":
            words = "up", "--machines=3", "--cores=2", f"--data={folder}/data", f"--port={port}"
            line = stack.enter_context(running("cluster=", *skerry, *words, cwd=folder))
            yield line.split('"')[1], {"cluster": line.split('"')[1]}
        elif kind == "disks":
            disks = ",".join(f"d{k}=127.0.0.1:{port + k}" for k in range(3))
            for k in range(3):
                words = "store", "serve", f"--disks={disks}", f"--name=d{k}", f"--data=d{k}"
                stack.enter_context(running("serving", *skerry, *words, cwd=folder))
            yield f"disks://{disks}", {"store": f"disks://{disks}"}
        else:
            store = f"s3://ocean/{folder.name}" if kind == "bucket" else f"{folder}/store"
            yield store, {"store": store, "machines": 3 if kind == "machines" else 1}


def check_store(kind, old, folder, port):
    folder.mkdir()
    with served(kind, old, folder, port) as (store, options):
        if kind == "disks":  # The first releases have no such command.
            run(old, "-m", "skerry", "store", "init", store, cwd=folder, check=False)
        wrote = run(old, HERE / "old_saves.py", "write", json.dumps(options), cwd=folder)
    assert wrote.startswith(str(old.parents[2])), wrote
    new = sys.executable
    with served(kind, new, folder, port) as (store, options):
        run(new, "-m", "skerry", "store", "verify", store, cwd=folder)
        loaded = run(new, HERE / "old_saves.py", "check", json.dumps(options), cwd=folder)
        for command in "repair", "verify":
            run(new, "-m", "skerry", "store", command, store, cwd=folder)
    return f"{wrote.partition(' ')[2]}; {loaded.partition(' ')[2]}"


def stores(folder, attempt):
    """Each release writes each kind of store. This one verifies, loads, saves over and repairs."""
    logging.getLogger("werkzeug").setLevel(logging.ERROR)
    (server := ThreadedMotoServer("127.0.0.1", 0, False)).start()
    os.environ["AWS_ENDPOINT_URL"] = f"http://127.0.0.1:{server.get_host_and_port()[1]}"
    os.environ.update(AWS_ACCESS_KEY_ID="x", AWS_SECRET_ACCESS_KEY="x", AWS_REGION="us-east-1")
    boto3.resource("s3", region_name="us-east-1").create_bucket(Bucket="ocean")
    port = free_ports(600)
    for commit in RELEASES:
        _, python = unpack(commit, folder)
        for kind in KINDS:
            name = f"{commit}-{kind}"
            attempt(name, check_store, kind, python, folder / name, port)
    server.stop()


def check_page(page, tree, folder):
    folder.mkdir()
    run(sys.executable, HERE / "old_examples.py", page, cwd=folder, PYTHONPATH=str(tree))
    outcomes = json.loads((folder / "outcomes.json").read_text())
    assert not outcomes["failed"], "\n\n".join(outcomes["failed"])
    return f"{len(outcomes['worked'])} work, and {len(outcomes['upgraded'])} more once upgraded"


def check_interface(old, folder):
    """This stands for the examples that need a cluster, and so cannot run."""
    then, now = (set(run(x, "-c", INTERFACE, cwd=folder).split()) for x in (old, sys.executable))
    assert then <= now, f"these have gone: {sorted(then - now)}"
    return f"all {len(then)} names and options remain"


def examples(folder, attempt):
    """The last release's examples run on this one, after the changelog's steps."""
    tree, python = unpack(RELEASES[-1], folder)
    attempt("interface", check_interface, python, folder)
    for page in tree / "README.md", *sorted(tree.glob("docs/*.md")), *tree.glob("docs/*.ipynb"):
        if page.suffix == ".ipynb" or re.search(r"(?m)^(```|<!-- )python$", page.read_text()):
            attempt(page.name, check_page, page, tree, folder / page.stem)
    for name in "climatology.py", "eofs.py", "percentiles.py":
        attempt(name, run, sys.executable, tree / "examples" / name, cwd=folder)


def wheel(folder, attempt):
    """The wheel, installed with no pins, runs the main job at "small" outside the checkout."""

    def check():
        run(max(pythons().items())[1], "-m", "venv", "venv", cwd=folder)
        run("venv/bin/pip", "install", build(folder), cwd=folder)
        run("cp", "-r", ROOT / "benchmarks", ".", cwd=folder)
        job = "benchmarks/main_job.py", "--size=small", "--mesh=2x3", "--machines=3"
        versions = run("venv/bin/pip", "list", "--format=freeze", cwd=folder).split()
        return f"{' '.join(versions)}\n{run('venv/bin/python', *job, cwd=folder)}"

    attempt("wheel", check)


def demo(folder, attempt):
    """`make demo` works in a fresh clone."""
    run("git", "clone", "--quiet", ROOT, "clone", cwd=folder)
    attempt("demo", run, "make", "--silent", "demo", cwd=folder / "clone")


def main(parts):
    failed = []

    def attempt(name, function, *arguments, **options):
        start = time.monotonic()
        try:
            outcome = f"ok: {function(*arguments, **options)}"
        except (AssertionError, RuntimeError, subprocess.TimeoutExpired) as error:
            outcome = f"FAILED: {error}"
            failed.append(name)
        print(f"{name} ({time.monotonic() - start:.0f} s) {outcome}", flush=True)

    for name in "PYTHONDONTWRITEBYTECODE", "PYTHONPATH":
        os.environ.pop(name, None)
    for part in stores, examples, wheel, demo:
        if part.__name__ in parts or not parts:
            with tempfile.TemporaryDirectory(prefix="skerry-") as name:
                os.environ.update(SKERRY_SECRET_FILE=f"{name}/secret", MPLBACKEND="agg")
                os.environ.update(XDG_STATE_HOME=f"{name}/state", OPENBLAS_NUM_THREADS="1")
                part(Path(name), attempt)
    sys.exit(f"These failed: {', '.join(failed)}" if failed else 0)


if __name__ == "__main__":
    main(sys.argv[1:])
