import contextlib
import socket
import threading
import time

import pytest

from skerry.io.store.disks.hedged_client import HedgedClient
from skerry.io.store.disks.link import DiskAddress, link_name
from skerry.net import rpc, tls
from skerry.system.watchdog import comes_true

SECRET = bytes(range(32))


def test_a_distant_copy_is_found_without_waiting_for_a_disk_that_is_known_to_be_silent(tmp_path):
    """A file that went around several slow disks is far down the order."""
    names, asked, given_up = [f"d{k}" for k in range(12)], [], threading.Event()
    client = HedgedClient([DiskAddress(x, str(tmp_path / x)) for x in names], None, 0.0)

    def request(disk):
        asked.append(disk)
        if disk == "d0":
            given_up.wait(20)
            given_up.set()
            raise TimeoutError
        if disk != "d9":
            raise FileNotFoundError
        return "bytes"

    outcome = client.race(names, request, 1, "load", absent=frozenset({"d0"}))
    has_waited = given_up.is_set()
    given_up.set()
    assert outcome.results == {"d9": "bytes"} and outcome.overdue == ["d0"] and not has_waited
    assert sorted(asked) == sorted(names[:10])


@contextlib.contextmanager
def disks(dead, live, serve=lambda *_: None):
    """Addresses, of which the first are those of listeners that never say a word."""
    with contextlib.ExitStack() as stack:
        addresses = []
        for k in range(dead + live):
            listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
            addresses.append(DiskAddress(f"d{k}", "", listener.getsockname(), SECRET))
            if k >= dead:
                server = rpc.Server(listener, tls.issue(SECRET, link_name(f"d{k}")), serve)
                stack.callback(server.close)
        yield addresses


def patient_client(addresses, slack=0.0):
    """No call times out while a test runs, so whatever ends one has not waited for that."""
    return HedgedClient(addresses, None, slack, patience=3600)


@pytest.mark.parametrize("slack", [0.0, 1.0])
def test_a_race_passes_more_silent_disks_than_it_has_hedges_and_leaves_none_a_buffer(slack):
    def request(disk):
        holding.add(disk)
        try:
            return client.links[disk].call("put", bytes(1000))
        finally:
            holding.remove(disk)

    with disks(dead=8, live=2) as addresses:
        client, holding = patient_client(addresses, slack), set()
        outcome = client.race(client.links, request, 2, "save", hedges=1)
        assert outcome.results.keys() == {"d8", "d9"} and not outcome.errors
        assert comes_true(lambda: len(holding) <= 1, within=60)


def test_silent_disks_that_earlier_reads_have_left_behind_do_not_use_up_the_hedges():
    def request(disk):
        return client.links[disk].call("get", into=lambda: rooms.append(disk))

    with disks(dead=6, live=1, serve=lambda *_: b"bytes") as addresses:
        client, rooms = patient_client(addresses), []
        for k in range(6):
            outcome = client.race([f"d{k}", "d6"], request, 1, "load", hedges=2)
            assert outcome.results == {"d6": b"bytes"}
        assert rooms == ["d6"] * 6


def test_a_listing_is_not_awaited_from_a_silent_disk():
    with disks(dead=1, live=1) as addresses, pytest.raises(TimeoutError, match="does not answer"):
        patient_client(addresses).ask("d0", ["d1"], "sizes", "folder")


def test_no_disk_is_silent_for_being_as_slow_to_greet_as_all_the_others():
    """Then the one hedge is all that there is, however many roll calls go by."""

    def check():
        if time.monotonic() > end:
            raise InterruptedError

    def request(disk):
        asked.append(disk)
        client.links[disk].call("get")

    with disks(dead=8, live=0) as addresses:
        client, asked, end = patient_client(addresses), [], time.monotonic() + 3
        with pytest.raises(InterruptedError):
            client.race(client.links, request, 1, "load", check=check, hedges=1)
        assert set(asked) <= {"d0", "d1"}
