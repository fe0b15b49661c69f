"""Making one folder's calls fail or hang in a process that is otherwise unchanged."""

import os
import shutil
import subprocess
from pathlib import Path

from tests.support.cases import Skipped

_SOURCE = r"""
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/uio.h>
#include <unistd.h>

/* The rule is the target of a link: "CALLS ERRNO FOLDER". With an errno of 0 the call hangs. */
static int fails(const char *call, int fd) {
    char rule[4096], calls[64], folder[4096], name[64], path[4096];
    int error, before = errno;
    for (long size; (size = readlink(getenv("SICKNESS"), rule, sizeof rule - 1)) > 0;) {
        rule[size] = 0;
        sscanf(rule, "%63s %d %[^\n]", calls, &error, folder);
        sprintf(name, "/proc/self/fd/%d", fd);
        size = readlink(name, path, sizeof path - 1);
        path[size < 0 ? 0 : size] = 0;
        if (!strstr(calls, call) || strncmp(path, folder, strlen(folder))) break;
        if (error) return errno = error;
        usleep(100000);
    }
    errno = before;
    return 0;
}

#define NEXT(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))
#define VECTOR(name, call) \
    ssize_t name(int fd, const struct iovec *v, int n, off64_t at, int flags) { \
        return fails(call, fd) ? -1 : NEXT(name)(fd, v, n, at, flags); }
VECTOR(preadv64v2, "read")
VECTOR(pwritev64v2, "write")
ssize_t read(int fd, void *p, size_t n) { return fails("read", fd) ? -1 : NEXT(read)(fd, p, n); }
ssize_t write(int fd, const void *p, size_t n) {
    return fails("write", fd) ? -1 : NEXT(write)(fd, p, n);
}
int fsync(int fd) { return fails("sync", fd) ? -1 : NEXT(fsync)(fd); }
struct dirent64 *readdir64(DIR *d) { return fails("list", dirfd(d)) ? NULL : NEXT(readdir64)(d); }
"""
HANG = 0


def environment():
    """The variables for a process whose folders `sicken` is to reach."""
    if not shutil.which("cc"):
        raise Skipped("it needs a C compiler")
    command = ["cc", "-shared", "-fPIC", "-o", "sickness.so", "-xc", "-", "-ldl"]
    if not os.path.exists("sickness.so"):
        subprocess.run(command, input=_SOURCE, text=True, check=True)
    return {"LD_PRELOAD": os.path.abspath("sickness.so"), "SICKNESS": os.path.abspath("sickness")}


def sicken(folder, calls, error):
    """`calls` has any of list, read, write and sync, joined by commas."""
    Path("sickness").symlink_to(f"{calls} {error} {os.path.realpath(folder)}")


def cure():
    Path("sickness").unlink()
