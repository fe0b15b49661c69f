"""Saves and pins while a disk is silent."""

import contextlib
import ctypes
import os
import secrets
import signal
import subprocess
import threading
import time
from pathlib import Path

from tests.support.cases import TRIGGER, Skipped, case, main
from tests.support.scenes.drivers import (
    STORE,
    elsewhere,
    running,
    script,
    wait_for,
)

_NEW_NETWORK = 0x40000000


def shell(command):
    subprocess.run(["sh", "-ec", f"PATH=$PATH:/usr/sbin; {command}"], check=True)


class Lab(contextlib.ExitStack):
    """Disk servers on one Ethernet, which is in a network namespace of this process's own."""

    def __init__(self, count):
        super().__init__()
        if ctypes.CDLL(None).unshare(_NEW_NETWORK):
            raise Skipped("it needs a network namespace")
        shell("ip link set lo up; ip link add wire up type veth peer name far; ip link set far up")
        shell("ip addr add 10.7.0.100/24 dev wire")
        Path("secret").touch(0o600)
        Path("secret").write_text(secrets.token_hex(32))
        os.environ["SKERRY_SECRET_FILE"] = os.path.abspath("secret")
        self.disks, self.servers = ",".join(f"n{k}=10.7.0.{k + 1}" for k in range(count)), {}
        self.url = f"disks://{self.disks}"
        for k in range(count):
            self.switch_on(k)
        subprocess.run([*STORE, "init", self.url], check=True)

    def switch_on(self, k):
        for other in range(self.disks.count("=")) if not self.servers else [k]:
            shell(f"ip addr replace 10.7.0.{other + 1}/24 dev wire")
        own = f"--disks={self.disks}", f"--name=n{k}", f"--data=n{k}"
        self.servers[k] = self.enter_context(running(*STORE, "serve", *own))

    def switch_off(self, k, is_missed):
        """Nobody answers for its address. If that `is_missed`, as it is on any Ethernet, a caller
        gets "No route to host" after 3 s. Otherwise its packets only vanish."""
        self.servers[k].terminate()
        self.servers[k].wait()
        shell(f"ip addr del 10.7.0.{k + 1}/24 dev wire")
        if not is_missed:
            shell(f"ip neigh replace 10.7.0.{k + 1} lladdr 02:00:00:00:00:99 dev wire")


@case("lost")
def one_silent_disk_lets_a_save_replace_a_later_one_that_has_returned():
    """P45, P4. An ordinary fault: one of three disk servers is paused or cut off, while two scripts
    save one name. The store can spare that disk, and serves both throughout.

    Expected: the save that began 3 s later wins. Got: it returns, and is then replaced by the
    earlier one, with no error in either script.

    Cause: `Catalog._reserve` (io/store/catalog.py) reads the clock only after `ready()` and
    `_admit` have waited up to 8 s for every disk, also for `take_place`. A mesh that has met the
    silence before does not wait, and so gets the lower commit ID.
    journal/bugs/waiting-save-lost-its-place.md admits this only for a store that cannot be reached.
    Anything else that delays `take_place` has the same effect.
    """
    saver = """
        with sk.Mesh(1, store=sys.argv[1]):
            sk.save(sk.full(9, 0), "state")
            say("ready")
            wait_for("go")
            sk.save(sk.full(9, 1), "state")
    """
    with Lab(3) as lab, script(saver, lab.url) as earlier:
        import skerry as sk

        with sk.Mesh(1, store=lab.url):
            wait_for("ready")
            sk.load("state")  # so that this mesh has seen what it will replace
            if TRIGGER:
                lab.servers[2].send_signal(signal.SIGSTOP)
            sk.save(sk.zeros(9), "other")
            Path("go").touch()
            time.sleep(3)
            sk.save(sk.full(9, 2), "state")
            earlier.wait()
            assert int(sk.load("state")[0]) == 2, "the save that began 3 s earlier has won"


@case("promise", seconds=240)
def a_machine_that_is_switched_off_holds_up_every_step_of_a_save():
    """P212, and store.md: "A machine that is switched off costs each mesh one wait of 8 s". An
    ordinary fault: one of three disk servers is switched off, on the drivers' own Ethernet.

    Expected: about 8 s in all for two tiny saves and loads. Got: 30 to 50 s for each save and about
    15 s for each load. Once it has lost its vote, each still takes 6 s, for as long as it is off.

    Cause: a connection to such a machine fails after 3 s with EHOSTUNREACH, which in Python is a
    bare `OSError`. `DiskPool.call` (io/store/disks/disk_pool.py) takes only `TimeoutError` for
    silence, so the disk is asked again in every round, and `Store._absent` never has it. Nothing in
    src/ names EHOSTUNREACH or ENETUNREACH: see also `HedgedClient._note`, `reading._failure` and
    `Holder.pin`.
    """
    with Lab(3) as lab:
        import skerry as sk

        with sk.Mesh(2, store=lab.url):
            sk.save(sk.arange(10), "a")
            lab.switch_off(2, is_missed=TRIGGER)
            began = time.monotonic()
            for k in range(2):
                sk.save(sk.arange(10) + k, "a")
                assert int(sk.load("a")[0]) == k
                assert (spent := time.monotonic() - began) < 25, f"it has cost {spent:.0f} s"


@case("promise", seconds=180)
def a_pin_that_was_let_go_during_a_reboot_keeps_its_version_for_a_week():
    """P95, P211. An ordinary fault: one of three disk servers is restarting as a script that has
    loaded a name ends. It is back seconds later.

    Expected: the closed mesh leaves no pin, so removing the name frees its room. Got: every chunk
    stays, as an "old version, kept for a reader", for a week.

    Cause: the pin stays on the absent disk, and `Retention.spread_pins` (io/store/retention.py)
    gives it back to the others. Nothing records that it was let go. `cleanup.main`
    (driver/recovery/cleanup.py) is started for that very pin, but ends at its first success, with
    the disk still away.
    """
    reader = """
        with sk.Mesh(1, store=sys.argv[1]):
            x = sk.load("big")
            say("loaded")
            wait_for("go")
    """
    with Lab(3) as lab:
        import skerry as sk

        def stop_a_server():
            wait_for("loaded")
            if TRIGGER:
                lab.servers[2].terminate()
                lab.servers[2].wait()
            Path("go").touch()

        with sk.Mesh(1, store=lab.url):
            sk.save(sk.random.default_rng(0).random(1_000_000), "big")
        threading.Thread(target=stop_a_server).start()
        elsewhere(reader, lab.url)
        time.sleep(8)
        if TRIGGER:
            lab.switch_on(2)
        time.sleep(10)
        subprocess.run([*STORE, "rm", lab.url, "big"], check=True)
        give_up = time.monotonic() + 75
        while (left := list(Path().glob("n?/versions/*/*/c*"))) and time.monotonic() < give_up:
            subprocess.run([*STORE, "repair", lab.url])
            time.sleep(10)
        assert not left, "the chunks of a removed name stay, though no mesh is open"


if __name__ == "__main__":
    main()
