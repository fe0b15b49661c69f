"""A save that is held up in a plain folder, and the folders that `skerry up` makes."""

import contextlib
import os
import signal
import subprocess
import sys
import time

import skerry as sk
from tests.support.cases import TRIGGER, case, main
from tests.support.stores import begun

PORT = int(os.environ.get("FIRST_PORT", 23000))


@contextlib.contextmanager
def up(python, data, machines):
    os.environ["SKERRY_SECRET_FILE"] = os.path.abspath("secret")
    words = f"--data={data}", f"--port={PORT}", f"--machines={machines}", "--cores=1"
    process = subprocess.Popen(
        [python, "-B", "-m", "skerry", "up", *words], stdout=subprocess.PIPE, text=True
    )
    try:
        yield next((x.split('"')[1] for x in process.stdout if "cluster=" in x), None)
    finally:
        process.terminate()
        process.wait()


@case("lost", seconds=60)
def held_save_replaces_a_returned_one_that_began_under_a_second_later():
    """P45, saving.md: the later save wins, and if the store cannot tell, the last to arrive raises.

    Trigger: in a folder, A waits for a dead writer's lock and is suspended. B begins 0.6 s after A,
    and returns. A wakes, and replaces B in silence. (Control: 1.5 s.) Cause: folders kept no times,
    and saves that began within a second of each other could be ordered either way.
    """
    code = """import skerry as sk
with sk.Mesh(1, store="s"):
    sk.save(x := sk.full(9, 1), "x"); print(flush=True); input(); print(flush=True)
    sk.save(x, "x")"""
    with sk.Mesh(1, store=begun("s")):
        sk.save(two := sk.full(9, 2), "x")
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
        with subprocess.Popen([sys.executable, "-B", "-c", code], **pipes) as first:
            first.stdout.readline()
            sk.load("x")  # so that this mesh has seen what it will replace
            os.makedirs("s/.skerry/writers/0123456789abcdef")  # as a killed writer leaves
            first.stdin.write(b"\n")
            first.stdout.readline()
            time.sleep(0.6 if TRIGGER else 1.5)
            first.send_signal(signal.SIGSTOP)
            try:
                sk.save(two, "x")
                assert sk.load("x").to_numpy()[0] == 2
                time.sleep(2)
            finally:
                first.send_signal(signal.SIGCONT)
        assert sk.load("x").to_numpy()[0] == 2, "the save that began earlier has won"


@case("promise", seconds=60)
def up_still_refuses_a_data_folder_whose_parent_is_new():
    """`skerry up --data new/data` ran at 444eece. A regression. Cause: 5c7d5cee, "Let skerry up
    make missing parents again", does not touch up.py, which still calls mounts.check_new."""
    with up(sys.executable, "new/data" if TRIGGER else "data", 1) as address:
        assert address, "it refused to start"


@case("lost")
def held_save_whose_clock_is_ahead_replaces_a_later_one():
    """P45. A is held up before it first reaches the store. B then begins, and returns.

    Trigger: A's clock is an hour ahead. It wakes, and replaces B in silence.
    Cause: saves were ordered by clocks.
    """
    hold_a_save_whose_clock_is_ahead()


@case("lost")
def held_save_whose_clock_is_ahead_replaces_another_machines():
    """The same from two machines that share a folder, and so no steady clock."""
    hold_a_save_whose_clock_is_ahead("keys.boot_id = lambda: 'another machine'")


def hold_a_save_whose_clock_is_ahead(first_line=""):
    code = f"""import os, sys, time
time.time_ns = lambda now=time.time_ns: now() + {TRIGGER * 3600 * 10**9}
import skerry as sk
from skerry.io.store.catalog import Catalog
from skerry.io.store.format import keys
{first_line}
Catalog._admit = lambda *x, admit=Catalog._admit: (print(flush=True), os.read(0, 1), admit(*x))[2]
with sk.Mesh(1, store="s"):
    sk.save(sk.full(9, 1), "x")"""
    with sk.Mesh(1, store=begun("s")):
        sk.save(sk.full(9, 0), "x")
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        with subprocess.Popen([sys.executable, "-B", "-c", code], **pipes) as first:
            first.stdout.readline()
            sk.save(sk.full(9, 2), "x")
            first.communicate()
        assert sk.load("x").to_numpy()[0] == 2, "the save that began earlier has won"


if __name__ == "__main__":
    main()
