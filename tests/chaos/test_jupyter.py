"""The stop button of a real Jupyter kernel. Run with `-s` to see how long the next cell took."""

import inspect
import json
import random
import sys
import time

import pytest
from jupyter_client.kernelspec import KernelSpecManager
from jupyter_client.manager import KernelManager

from tests.chaos.test_cancelling import turn

SETUP = f"""
import time, numpy as np, skerry as sk
{inspect.getsource(turn)}
mesh = sk.Mesh((2, 2), machines=2, shard_above=0)
data = np.arange(10**6).reshape(1000, 1000) % 1009
good, wanted = sk.asarray(data) + 1, [data + 1]
for k in range(8):
    wanted.append(turn(np, wanted[-1], k))
mesh.wait()
workers, kept = mesh.workers, {{}}

def endless(block):
    while True:
        pass
"""
ISSUE = """
x, kept = good, {}
for k in range(8):
    kept[k + 1] = x = turn(sk, x, k)
    kept.pop(k - k % 2, None)
never = sk.apply_gufunc(endless, "(i)->(i)", x, output_dtypes=float)
"""
CHECK = "assert all((x.to_numpy() == wanted[k]).all() for k, x in kept.items())"


class Kernel:
    def __init__(self, manager):
        self.manager, self.client = manager, manager.client()
        self.client.start_channels()
        self.client.wait_for_ready(60)

    def run(self, cell):
        reply = self.client.execute(cell, reply=True, timeout=60)["content"]
        assert reply["status"] == "ok", "\n".join(reply["traceback"])

    def interrupt(self, cell, after):
        request = self.client.execute(f"print(flush=True)\n{cell}", stop_on_error=False)
        while True:
            message = self.client.get_iopub_msg(timeout=60)
            if message["msg_type"] == "stream" and message["parent_header"]["msg_id"] == request:
                break
        time.sleep(after)
        self.manager.interrupt_kernel()
        return self.client.get_shell_msg(timeout=60)["content"]["ename"]


@pytest.fixture
def kernel(tmp_path, monkeypatch):
    for name in ("IPYTHONDIR", "JUPYTER_RUNTIME_DIR"):
        monkeypatch.setenv(name, str(tmp_path))
    argv = [sys.executable, "-m", "ipykernel_launcher", "-f", "{connection_file}"]
    (tmp_path / "ours").mkdir()
    (tmp_path / "ours/kernel.json").write_text(json.dumps({"argv": argv, "display_name": "ours"}))
    specs = KernelSpecManager(kernel_dirs=[str(tmp_path)])
    manager = KernelManager(kernel_name="ours", kernel_spec_manager=specs)
    manager.start_kernel()
    try:
        yield (own := Kernel(manager))
        own.client.stop_channels()
    finally:
        manager.shutdown_kernel(now=True)


def test_interrupting_cells_at_random_moments_stops_their_work_and_no_more(kernel, thorough):
    rng, times = random.Random(0), []
    kernel.run(SETUP)
    for _ in range(100 if thorough else 8):
        # The second is interrupted in its own code, while the work goes on behind it.
        last = rng.choice(["float(never.sum())", "time.sleep(100)", "mesh.wait()"])
        after = rng.uniform(0.005, 0.6)
        began = time.monotonic() + after
        assert kernel.interrupt(ISSUE + last, after) == "KeyboardInterrupt"
        kernel.run("assert int(good[5, 5]) == wanted[0][5, 5]")
        times.append(time.monotonic() - began)
        kernel.run(f"{CHECK} and (good.to_numpy() == wanted[0]).all() and mesh.workers == workers")
    kernel.run("mesh.close()")
    print(f"median {sorted(times)[len(times) // 2]:.2f} s, longest {max(times):.2f} s")
