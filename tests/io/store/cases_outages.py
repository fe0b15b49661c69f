"""The store, while one of the site's services is away: accounts, home folders, or DNS."""

import os
import signal
import socket
import subprocess
import threading
import time
from pathlib import Path

import pytest

import skerry as sk
from tests.cluster.cases_clusters import isolated, sh
from tests.support.cases import case, main
from tests.support.clusters import command


def with_a_cluster(story):
    os.environ["SKERRY_SECRET_FILE"] = str(Path("home/secret").absolute())
    words = "up", "--machines=2", "--cores=1", f"--data={Path('data').absolute()}"
    with command(*words, stdout=subprocess.PIPE) as up:
        story(up.stdout.readline().split('"')[1])


def replace(path, text):
    (own := Path(Path(path).name)).write_text(text)
    sh(f"mount --bind {own} {path}")


def lose_the_account(login):
    def story(address):
        with sk.Mesh(1, cluster=address):
            sk.save(sk.ones(3), "progress")
        replace("/etc/nsswitch.conf", "passwd: files\nhosts: files\n")
        replace("/etc/passwd", "")
        with sk.Mesh(1, cluster=address):
            for use in lambda: sk.load("progress"), lambda: sk.save(sk.zeros(3), "progress"):
                with pytest.raises(sk.StoreError, match="SKERRY_USER=root"):
                    use()
        os.environ["SKERRY_USER"] = "root"
        with sk.Mesh(1, cluster=address):
            assert sk.load("progress").sum() == 3

    for name in "LOGNAME", "USER", "SKERRY_USER":
        os.environ.pop(name, None)
    os.environ.update(login)
    with_a_cluster(story)


@case("lost", seconds=180)
@isolated
def saves_are_not_hidden_while_the_directory_of_accounts_is_silent():
    lose_the_account({"LOGNAME": "root"})


@case("lost", seconds=180)
@isolated
def saves_are_not_hidden_from_a_container_that_has_only_the_accounts_number():
    lose_the_account({})


@case("lost", seconds=180)
@isolated
def load_does_not_take_a_missing_home_folder_for_a_missing_save():
    def story(address):
        with sk.Mesh(1, cluster=address):
            sk.save(sk.ones(3), "progress")
            os.rename("home", "unmounted")
            assert sk.load("progress").sum() == 3

    with_a_cluster(story)


@case("hang", seconds=120)
@isolated
def dead_worker_is_reported_while_dns_is_silent():
    """Each look-up takes 10 s, as it does by default."""
    replace("/etc/nsswitch.conf", "passwd: files\nhosts: files dns\n")
    replace("/etc/resolv.conf", "nameserver 127.0.0.53\n")
    (secret := Path("secret").absolute()).touch(0o600)
    secret.write_text("0123456789abcdef" * 4)
    os.environ["SKERRY_SECRET_FILE"] = str(secret)
    url = "disks://" + ",".join(f"n{k}" for k in range(6))
    with socket.socket(type=socket.SOCK_DGRAM) as dns, sk.Mesh(2, store=url) as mesh:
        dns.bind(("127.0.0.53", 53))
        threading.Timer(2, os.kill, (mesh.workers[1].pid, signal.SIGKILL)).start()
        began = time.monotonic()
        with pytest.raises(sk.MeshError, match="killed"):
            sk.save(sk.ones(3), "x")
        assert (taken := time.monotonic() - began - 2) < 30, f"told after {taken:.0f} s"


if __name__ == "__main__":
    main()
