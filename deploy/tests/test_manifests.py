"""What can be checked of the systemd unit and the KubeRay manifest without running them."""

import re
import subprocess
import sys
from pathlib import Path

import pytest
import yaml
from kubernetes_validate import validate

from skerry.tools import cli

DEPLOY = Path(__file__).parents[1]
KUBERNETES = "1.34"


def parsed(words):
    """The parameters that `skerry` would run with. It raises if any word is not understood."""
    command = cli.commands
    while hasattr(command, "get_command"):
        command = command.get_command(None, words.pop(0))
    return command.make_context("skerry", words).params


@pytest.mark.parametrize("name", ["node", "store"])
def test_systemd_accepts_the_unit(tmp_path, name):
    text = (DEPLOY / f"skerry-{name}.service").read_text()
    unit = tmp_path / f"skerry-{name}.service"
    unit.write_text(text.replace("/opt/skerry", sys.prefix))
    done = subprocess.run(["systemd-analyze", "verify", unit], capture_output=True, text=True)
    assert done.returncode == 0 and unit.name not in done.stderr, done.stderr
    (command,) = re.findall(r"ExecStart=\S+ (.*) \$SKERRY_OPTIONS", text)
    assert command.split()[0] == name and parsed(command.split())["data"]


def test_the_manifest_fits_the_schemas_of_kubernetes():
    job, policy = yaml.safe_load_all((DEPLOY / "kuberay.yaml").read_text())
    cluster = job["spec"]["rayClusterSpec"]
    (workers,) = cluster["workerGroupSpecs"]
    validate(policy, KUBERNETES, strict=True)
    for group in (cluster["headGroupSpec"], workers):
        validate({"apiVersion": "v1", "kind": "Pod", **group["template"]}, KUBERNETES, strict=True)
    rows, columns = parsed(job["spec"]["entrypoint"].replace("/app/job.py", __file__).split()[1:])[
        "shape"
    ]
    cores = workers["template"]["spec"]["containers"][0]["resources"]["limits"]["cpu"]
    assert rows * columns <= workers["replicas"] * int(cores)


@pytest.mark.parametrize("setting", [r"^User=(\S+)", r"--secret-file (\S+)"])
def test_the_store_shares_neither_account_nor_secret_with_the_cluster(setting):
    """Every analyst holds the cluster's secret, and runs code under its account."""
    texts = [(DEPLOY / f"skerry-{name}.service").read_text() for name in ("node", "store")]
    assert len({re.search(setting, text, re.MULTILINE)[1] for text in texts}) == 2
