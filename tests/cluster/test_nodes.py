"""`skerry node` on a machine that is in trouble."""

import subprocess
import sys

from skerry.io.store.disks.link import DiskAddress, disk_secret
from skerry.node import processes
from skerry.system.linux import ProcessTree
from tests.io.store.support import eventually
from tests.support.clusters import command, free_ports

FULL = """
import errno, tempfile
def full(*_, **__):
    raise OSError(errno.ENOSPC, "No space left on device")
tempfile.mkdtemp = full
"""


def test_a_node_serves_its_disk_though_its_temporary_folder_is_full(tmp_path):
    def is_served():
        try:
            return disk.call("seat")
        except OSError:
            return False

    (tmp_path / "sitecustomize.py").write_text(FULL)
    (secret := tmp_path / "secret").touch(0o600)
    secret.write_text("0" * 32)
    port = free_ports(100)
    words = f"--head=127.0.0.1:{port}", f"--ports={port}-{port + 99}", f"--secret-file={secret}"
    words += "--name=a", f"--data={tmp_path}/a"
    disk = DiskAddress("a", "", ("127.0.0.1", port + 3), disk_secret(b"0" * 32)).open()
    with open(log := tmp_path / "log", "w") as file:
        settings = {"PYTHONPATH": str(tmp_path)}
        with command("node", *words, env=settings, stdout=file, stderr=file) as node:
            eventually(lambda: "No space left" in log.read_text())
            eventually(lambda: node.poll() is not None or is_served())
            assert node.poll() is None
    disk.close()


def test_a_node_does_not_kill_whoever_has_the_number_of_a_process_that_it_had(monkeypatch):
    """The stranger is a grandchild, so its parent is none of those that the node has listed."""
    code = "import subprocess as s; p = s.Popen('cat'); print(p.pid, flush=True); exit(p.wait())"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", code], **pipes) as parent:
        listed = [int(parent.stdout.readline())]
        monkeypatch.setattr(ProcessTree, "descendants", lambda *_: listed and [listed.pop()])
        monkeypatch.setattr(processes, "reap", bool)
        processes.kill_descendants()
    assert parent.returncode == 0
