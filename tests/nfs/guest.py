"""Run Python on Linux's own NFS client, in a User-Mode Linux guest that has only its loopback.

    python -m tests.nfs.guest <Python's arguments>

The guest sees this machine's files, read-only, and starts in the same folder. `/mnt/nfs` is an
empty export. Each worker of a mesh sees it through a cache of its own, as on separate machines, and
so does a program that uses `/mnt/client-0`. Debian's packages are unpacked in `build/nfs` at the
first run, and nothing is installed.
"""

import os
import shlex
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

HERE = Path(__file__).resolve().parent
TOOLS = HERE.parents[1] / "build/nfs"
PACKAGES = [
    "user-mode-linux",
    "nfs-kernel-server",
    "busybox",
    "kmod",
    "libkmod2",
    "libwrap0",
    "libnfsidmap1",
]
TIMEOUT = 3600  # seconds


def unpack_tools():
    TOOLS.parent.mkdir(exist_ok=True)
    with tempfile.TemporaryDirectory(dir=TOOLS.parent) as folder:
        download = ["apt-get", "-qq", "download", *PACKAGES]
        if subprocess.run(download, cwd=folder).returncode:
            subprocess.run(["apt-get", "-qq", "update"], check=True)
            subprocess.run(download, cwd=folder, check=True)
        root = Path(folder, "root")
        for package in Path(folder).glob("*.deb"):
            subprocess.run(["dpkg", "--extract", package, root], check=True)
        shutil.move(root / "usr/lib/uml/modules", root / "lib/modules")
        (release,) = os.listdir(root / "lib/modules")
        for name in "depmod", "modprobe":
            (root / "bin" / name).symlink_to("kmod")
        subprocess.run([root / "bin/depmod", "--basedir", root, release], check=True)
        root.rename(TOOLS)


def run(arguments):
    """It prints what Python does as that comes, and returns its exit status."""
    if not TOOLS.exists():
        unpack_tools()
    with tempfile.TemporaryDirectory() as folder:
        job, log, console, status = (Path(folder, x) for x in ("job", "log", "console", "status"))
        command = shlex.join([sys.executable, "-u", *arguments])
        job.write_text(f"cd {shlex.quote(os.getcwd())} && exec {command}\n")
        options = ["mem=3000M", "rootfstype=hostfs", "ro", "con=null", "con0=null,fd:1"]
        options += [f"uml_dir={folder}", f"init={HERE}/init", f"TOOLS={TOOLS}", f"JOB={folder}"]
        with console.open("w") as messages, log.open("w+", errors="replace") as printed:
            kernel = subprocess.Popen(
                [TOOLS / "usr/bin/linux.uml", *options],
                stdin=subprocess.DEVNULL,
                stdout=messages,
                stderr=messages,
                start_new_session=True,  # It signals its whole group as it ends.
            )
            try:
                end = time.monotonic() + TIMEOUT
                while kernel.poll() is None and time.monotonic() < end:
                    print(printed.read(), end="", flush=True)
                    time.sleep(0.2)
            finally:
                if kernel.poll() is None:
                    os.killpg(kernel.pid, signal.SIGKILL)
                    kernel.wait()
                print(printed.read(), end="")
        if not status.exists():
            sys.exit(f"{console.read_text()[-3000:]}\nThe guest did not finish its job.")
        return int(status.read_text())


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    sys.exit(run(sys.argv[1:]))
