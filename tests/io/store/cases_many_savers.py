"""A store with many scripts, or many arrays."""

import contextlib
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

import skerry as sk
from tests.support.cases import TRIGGER, Skipped, case, known_bug, main

SLOW_FOLDERS = """
#include <errno.h>
#include <sys/syscall.h>
#include <unistd.h>
static int slowly(long call, int folder, const char *name, long more) {
    usleep(4000);
    int result = syscall(call, folder, name, more), error = errno;
    usleep(4000);
    errno = error;
    return result;
}
int mkdirat(int folder, const char *name, unsigned mode) {
    return slowly(SYS_mkdirat, folder, name, mode);
}
int unlinkat(int folder, const char *name, int flags) {
    return slowly(SYS_unlinkat, folder, name, flags);
}
"""

SAVER = """
import fcntl, os, sys, time
import skerry as sk

me, takes_turns = sys.argv[1], sys.argv[2] == "True"
with sk.Mesh(1, store="file://" + os.path.abspath("lab"), memory_limit="100 MiB") as mesh:
    x = sk.arange(10)
    mesh.wait()
    open(f"ready-{me}", "w").close()
    while not os.path.exists("go"):
        time.sleep(0.05)
    with open("turn", "w") as turn:
        if takes_turns:
            fcntl.flock(turn, fcntl.LOCK_EX)
        sk.save(x, f"result-{me}")
    open(f"saved-{me}", "w").close()
"""


@known_bug
@case("hang", seconds=240)
def sixteen_scripts_that_save_to_one_shared_folder_get_nowhere():
    """Plain use of a store on a file server: sixteen scripts each save ten numbers under a name of
    their own, at the same moment, as the tasks of a job array do. Making or removing a folder takes
    8 ms. A preloaded library adds that delay, and changes nothing else. No real NFS server was
    tried. Expected all the saves to return within a minute."""
    if not shutil.which("cc"):
        raise Skipped("it needs a C compiler")
    Path("slow.c").write_text(SLOW_FOLDERS)
    subprocess.run(["cc", "-shared", "-fPIC", "-o", "slow.so", "slow.c"], check=True)
    sk.init_store("lab")
    count, slowed = 16, {**os.environ, "LD_PRELOAD": os.path.abspath("slow.so")}
    scripts = [
        subprocess.Popen([sys.executable, "-c", SAVER, str(k), str(not TRIGGER)], env=slowed)
        for k in range(count)
    ]

    def counted(kind, seconds):
        end = time.monotonic() + seconds
        while (found := len(list(Path().glob(f"{kind}-*")))) < count and time.monotonic() < end:
            time.sleep(0.2)
        return found

    try:
        if counted("ready", 120) < count:
            raise Skipped("the scripts did not all start")
        Path("go").touch()
        saved = counted("saved", 60)
        ended = sum(bool(script.poll()) for script in scripts)
    finally:
        for script in scripts:
            script.kill()
            script.wait()
    assert saved == count, f"after 60 s, {saved} of {count} had saved, and {ended} had raised"


@known_bug
@case("hang", seconds=400)
def a_dead_worker_is_reported_late_while_many_arrays_are_loaded():
    """At the limits: a dict of 14,000 small arrays is saved, and a worker is killed 3 s after
    `sk.load` of it has begun. The control saves 500. Expected `MeshError` within 30 s."""
    sk.init_store("lab")
    with sk.Mesh(2, store="file://" + os.path.abspath("lab")) as mesh:
        x = sk.arange(50)
        sk.save({f"station-{k}": x for k in range(14_000 if TRIGGER else 500)}, "stations")

        def give_up(*_):
            raise AssertionError("there was no error 32 s after a worker was killed")

        signal.signal(signal.SIGALRM, give_up)
        signal.alarm(35)
        threading.Timer(3, os.kill, (mesh.workers[1].pid, signal.SIGKILL)).start()
        with contextlib.suppress(sk.MeshError):
            stations = sk.load("stations")
            while True:
                int(stations["station-0"].sum())
        signal.alarm(0)


if __name__ == "__main__":
    main()
