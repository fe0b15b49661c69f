"""A calendar that is set back, under a queue and under a time limit."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import skerry as sk
from tests.cluster import cases_sites as scene
from tests.support.cases import TRIGGER, Skipped, case, main
from tests.support.scenes import sites
from tests.support.scenes.stores import SKERRY, at_home, comes, until

STEPPED_CLOCK = """
#include <time.h>
#include <unistd.h>
time_t time(time_t *into) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    now.tv_sec -= access(STEPPED, F_OK) ? 0 : 120;
    return into ? (*into = now.tv_sec) : now.tv_sec;
}
"""


@case("promise", seconds=220, long=True)
@sites.isolated
def mesh_outlives_its_time_limit_though_the_login_nodes_clock_is_set_back():
    """The clock of the driver and its children goes back by two minutes, which munge allows.

    P24, P34. Expected: a checkpoint, and another job. Got: `MeshError`, "ran out of time".

    Cause: `status_of` in cluster/remote/slurm/commands.py asks for `%L`, which `squeue` works out
    by its own machine's clock, and `_note_time_left` in job.py takes that for a longer limit.
    """
    if not shutil.which("cc"):
        raise Skipped("it needs a C compiler")
    Path("clock.c").write_text(STEPPED_CLOCK)
    mark = f'-DSTEPPED="{os.path.abspath("stepped")}"'
    subprocess.run(["cc", "-shared", "-fPIC", mark, "clock.c", "-oclock.so"], check=True)
    scene.start_slurm()
    os.mkdir("volume")
    subprocess.run(["mount", "-t", "tmpfs", "-osize=200m", "none", "volume"], check=True)
    os.environ["LD_PRELOAD"] = os.path.abspath("clock.so")
    driver = scene.start_python("job", scene.LIMITED)
    del os.environ["LD_PRELOAD"]
    until(lambda: "ready" in sites.text_of("job.log"))
    if TRIGGER:
        Path("stepped").touch()
    scene.assert_outlives_its_limit(driver)


# Once the file STEPPED is there, the calendar is an hour behind, for readings and for timed waits.
HOUR_BEHIND = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <pthread.h>
#include <stdarg.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <unistd.h>
typedef struct timespec T;
static long back(void) { static int is; return (is = is || !access(STEPPED, F_OK)) ? 3600 : 0; }
static T real(T t) { if (1e9 < t.tv_sec && t.tv_sec < 4e9) t.tv_sec += back(); return t; }
int clock_gettime(clockid_t clock, T *t) {
    static int (*next)(clockid_t, T *);
    extern int *__errno_location(void);
    if (!next) next = dlsym(RTLD_NEXT, "clock_gettime");
    int status = next(clock, t), error = *__errno_location();
    if (clock == CLOCK_REALTIME) t->tv_sec -= back();
    *__errno_location() = error;
    return status;
}
int pthread_cond_timedwait(pthread_cond_t *c, pthread_mutex_t *m, const T *t) {
    static int (*next)(void *, void *, T *);
    if (!next) next = dlsym(RTLD_NEXT, "pthread_cond_timedwait");
    T end = real(*t);
    return next(c, m, &end);
}
long syscall(long n, ...) {
    static long (*next)(long, ...);
    if (!next) next = dlsym(RTLD_NEXT, "syscall");
    va_list list; long a[6]; T end;
    va_start(list, n);
    for (int k = 0; k < 6; k++) a[k] = va_arg(list, long);
    if (n == SYS_futex && (a[1] & 383) == 265 && a[3]) end = real(*(T *)a[3]), a[3] = (long)&end;
    return next(n, a[0], a[1], a[2], a[3], a[4], a[5]);
}
"""


def check_that_a_queue_moves_after_a_step(machine):
    if not shutil.which("cc"):
        raise Skipped("it needs a C compiler")
    at_home()
    Path("clock.c").write_text(HOUR_BEHIND)
    mark = f'-DSTEPPED="{os.path.abspath("stepped")}"'
    subprocess.run(["cc", "-shared", "-fPIC", mark, "clock.c", "-oclock.so"], check=True)
    for k in range(machine + 1):
        sites.start_node(k, "--cores=1", LD_PRELOAD=os.path.abspath("clock.so") * (k == machine))
    sites.await_nodes(count := machine + 1)
    with sk.Mesh(count, cluster=sites.HEAD, machines=count):
        code = f"with sk.Mesh({count}, cluster=HEAD, machines={count}): open('opened', 'w')"
        sites.start("next.log", sys.executable, sites.script("next.py", code))
        until(lambda: "are free" in sites.text_of("next.log"))
        if TRIGGER:
            Path("stepped").touch()
    has_opened = comes(Path("opened").exists, 45)
    sites.run(*SKERRY, "status", sites.HEAD)
    assert has_opened, "a mesh is still queueing on an idle cluster"


@case("hang", seconds=200, long=True)
@sites.isolated
def queueing_mesh_starts_though_the_heads_clock_is_set_back():
    """P24, P7. The head's clock goes back an hour while a mesh waits for another's cores.

    Expected: it starts once they are free. Got: it goes on waiting, on an idle cluster.

    Likely cause: Ray times its next try at a pending placement group by the calendar, and `_place`
    in cluster/remote/ray_group.py makes a group anew only if its shape changes.
    """
    check_that_a_queue_moves_after_a_step(0)


if __name__ == "__main__":
    main()
