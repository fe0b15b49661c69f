import threading

from skerry.io.store.disks.hedged_client import HedgedClient
from skerry.io.store.disks.link import DiskAddress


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
