"""The short campaign. `make chaos` is the long one."""

import os
import secrets
import subprocess

import pytest

from tests.chaos import campaign, checker
from tests.chaos.lane import Plan
from tests.support.processes import is_alive, script

_REAPER = """
for _ in range(1000):
    if not (child := os.fork()):
        os._exit(0)
    print(child)
    time.sleep(0.002)
    os.waitpid(child, 0)
"""


def test_a_short_campaign_keeps_every_promise(tmp_path):
    if subprocess.run([*campaign.ISOLATED, "true"]).returncode:
        pytest.skip("this user may not create namespaces")
    harms = "old_disk", "pause_worker"
    plan = Plan("local", 4.0, secrets.randbelow(10**6), len(harms), harms)
    lanes = checker.read(campaign.run([plan], tmp_path, tries=4))
    assert not checker.check(lanes), f"the record is in {tmp_path}"
    (history,) = lanes.values()
    assert tuple(fault["harm"] for fault in history.faults if fault["hit"]) == harms


def test_a_process_that_has_ended_never_seems_alive_again(tmp_path):
    with script(tmp_path, _REAPER) as reaper:
        assert is_alive(reaper.pid)
        for pid in map(int, reaper.stdout):
            while is_alive(pid):
                pass
            while os.path.exists(f"/proc/{pid}"):
                assert not is_alive(pid)
