"""The short campaign. `make chaos` is the long one."""

import secrets
import subprocess

import pytest

from tests.chaos import campaign, checker
from tests.chaos.lane import Plan


def test_a_short_campaign_keeps_every_promise(tmp_path):
    if subprocess.run([*campaign.ISOLATED, "true"]).returncode:
        pytest.skip("this user may not create namespaces")
    harms = "old_disk", "pause_worker"
    plan = Plan("local", 4.0, secrets.randbelow(10**6), len(harms), harms)
    lanes = checker.read(campaign.run([plan], tmp_path))
    assert not checker.check(lanes), f"the record is in {tmp_path}"
    assert [len(history.faults) for history in lanes.values()] == [len(harms)]
