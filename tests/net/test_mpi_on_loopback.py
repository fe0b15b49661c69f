"""A local mesh listens only on loopback, though Open MPI asks for every interface."""

import socket
import subprocess
import sys

import psutil
import pytest

import skerry as sk
from skerry.system import loopback, seccomp


def bound(host):
    with socket.socket() as sock:
        sock.bind((host, 0))
        return sock.getsockname()[0]


def test_only_a_wide_address_is_changed_and_only_within_the_call():
    assert loopback.confined(lambda: (bound(""), bound("127.0.0.2"))) == ("127.0.0.1", "127.0.0.2")
    assert bound("") == "0.0.0.0"


def test_a_program_that_it_starts_is_confined_too():
    code = "import socket; s = socket.socket(); s.bind(('', 0)); print(s.getsockname()[0])"
    said = loopback.confined(lambda: subprocess.check_output([sys.executable, "-c", code]))
    assert said == b"127.0.0.1\n"


def test_the_call_is_not_made_if_it_cannot_be_confined(monkeypatch):
    monkeypatch.setattr(seccomp, "_MACHINE", None)
    with pytest.raises(loopback.CannotConfine):
        loopback.confined(pytest.fail)


@pytest.mark.parametrize("machines", [1, 2])
def test_neither_the_launcher_nor_a_rank_listens_elsewhere(machines):
    pytest.importorskip("mpi4py")
    before = set(psutil.Process().children(recursive=True))
    with sk.Mesh(2, transport="mpi", machines=machines):
        assert sk.ones(8).sum() == 8
        ours = set(psutil.Process().children(recursive=True)) - before
        links = [x for process in ours for x in process.net_connections("tcp")]
    hosts = {x.laddr.ip for x in links if x.status == "LISTEN"}
    assert "127.0.0.1" in hosts
    assert [x for x in hosts if not x.startswith(("127.", "::1"))] == []
