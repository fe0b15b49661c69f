"""What a power cut would keep, judged from the system calls of a real save and a real repair .

A direct write may seem to outlast a simulated cut, though only a sync makes the drive keep it. So
this believes nothing but `fsync`: of a file after its last write, and of a folder after the file
got its name there.
"""

import re
import shutil
import subprocess
import sys
from collections import defaultdict
from pathlib import Path

import pytest

SCRIPT = """
import os, shutil, sys
import skerry as sk
from skerry.tools import cli
from tests.history import jobs

def note_return(call):
    for folder, below, names in os.walk(store):
        # Nothing reads an array's metadata on a disk that has none of its files.
        for name in names if below or names != ["zarr.json"] else ():
            os.access(f"RETURNED {call} {folder}/{name}", os.F_OK)

store = sys.argv[1]
sk.init_store(store)
with sk.Mesh(3, machines=3, store=store) as mesh:
    mesh._store._scrubber.stop()  # Its own writes would pass for the save's, and its syncs too.
    sk.save(jobs.wide_version(sk, 1), "wide")
    note_return("save")
shutil.rmtree(f"{store}/machine-1")
os.mkdir(f"{store}/machine-1", 0o700)
assert not cli.main(["store", "repair", store])
note_return("repair")
"""
CALLS = "openat,mkdirat,write,pwrite64,pwritev,pwritev2,fsync,fdatasync,fcntl,access,faccessat"
CALLS += ",?renameat,renameat2"
NEEDED = re.compile(r"/(versions|manifests|records)/")
_OPEN = r"\w+<([^>]*)>"  # a descriptor, and its path


def calls_in(trace):
    """Each that succeeded: the lines on which it began and ended, its name and its arguments."""
    begun = {}
    for end, line in enumerate(trace.splitlines()):
        thread, text = line.split(maxsplit=1)
        start = end
        if text.startswith("<... "):
            start, first = begun.pop(thread)
            text = first + text.partition("resumed>")[2]
        if text.endswith(" <unfinished ...>"):
            begun[thread] = start, text.removesuffix(" <unfinished ...>")
        elif "RETURNED" in text or re.search(r"\) += \d", text):
            yield start, end, *text.split("(", 1)


def audit(trace):
    """What was not safe when a call returned, and how many writes were direct."""
    written, named, direct = {}, {}, set()  # The first two give the line on which that ended.
    synced, unsafe, count = defaultdict(lambda: -1), set(), 0
    for start, end, call, rest in calls_in(trace):
        path = (re.match(_OPEN, rest) or [None, None])[1]
        paths = [str(Path(*pair)) for pair in re.findall(rf'{_OPEN}, "([^"]*)"', rest)]
        if returned := re.search(r'"RETURNED (\w+) ([^"]*)"', rest):
            what, path = returned.groups()
            if NEEDED.search(path) and not path.endswith(".draft"):
                if synced[path] < written[path]:
                    unsafe.add((what, "bytes", path))
                for entry in Path(path), *Path(path).parents:
                    if synced[str(entry.parent)] < named.get(str(entry), -1):
                        unsafe.add((what, "name", str(entry)))
        elif "write" in call:
            written[path], count = end, count + (path in direct)
        elif "sync" in call:
            synced[path] = max(synced[path], start)
        elif call == "fcntl" and "F_SETFL" in rest:
            (direct.add if "O_DIRECT" in rest else direct.discard)(path)
        elif call.startswith("rename"):
            old, new = paths
            if synced[old] < written.get(old, -1) and NEEDED.search(new):
                unsafe.add(("rename", "bytes", new))
            named[new], written[new], synced[new] = end, written.get(old, -1), synced[old]
        elif call == "mkdirat" or "O_CREAT" in rest:
            named[paths[0]], written[paths[0]] = end, -1
    return sorted(unsafe), count


@pytest.mark.skipif(not shutil.which("strace"), reason="it needs strace")
def test_all_that_a_load_needs_is_synced_when_a_save_or_a_repair_returns(tmp_path):
    words = "strace", "-fqqy", "--seccomp-bpf", "-s0", f"--trace={CALLS}", "--signal=none"
    words += f"--output={tmp_path}/trace", sys.executable, "-c", SCRIPT, tmp_path / "store"
    subprocess.run(words, check=True, cwd=Path(__file__).parents[2])
    unsafe, direct = audit((tmp_path / "trace").read_text())
    assert not unsafe
    assert direct > 20
    assert len([*tmp_path.glob("store/*/versions/*/field/c.*")]) >= 2 * 3 * 4  # copies, workers
