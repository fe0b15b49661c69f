"""A slow link or a full queue costs time, and nothing else."""

import os
import socket
import threading
import time

import numpy as np
import pytest

import skerry as sk


@pytest.mark.parametrize("piece, reads", [(4096, True), (16, True), (4096, False)])
def test_a_slow_download_is_progress_but_pings_and_unread_bytes_are_not(piece, reads):
    count, listener = 24, socket.create_server(("127.0.0.1", 0))
    address = listener.getsockname()

    def serve():
        with listener, listener.accept()[0] as link:
            for _ in range(count):
                time.sleep(0.3)
                try:
                    link.sendall(bytes(piece))
                except OSError:
                    return

    def download(comm):
        with socket.create_connection(address) as link:
            time.sleep(0 if reads else 30)
            return np.array(len(link.recv(count * piece, socket.MSG_WAITALL)))

    with sk.Mesh((1,), deadline=2):
        threading.Thread(target=serve, daemon=True).start()
        if reads and piece > 16:
            assert sk.local_map(download, placements=[sk.Replicate()]) == count * piece
        else:
            with pytest.raises(sk.MeshError, match="neither computed nor done I/O"):
                sk.local_map(download, placements=[sk.Replicate()]).to_numpy()


@pytest.mark.parametrize(
    "refusals, timeout, words", [(2, 60, "Invalid account"), (999, 2, "gave up.*queue is full")]
)
def test_a_full_queue_is_tried_again(tmp_path, monkeypatch, refusals, timeout, words):
    for name in "sbatch", "srun", "sinfo", "squeue", "scontrol", "scancel":
        (tmp_path / name).write_text("#!/bin/sh\n")
        (tmp_path / name).chmod(0o755)
    (tmp_path / "sbatch").write_text(
        f"#!/bin/sh\ncat >/dev/null; echo >>{tmp_path}/tries\n"
        f"if [ $(wc -l <{tmp_path}/tries) -le {refusals} ]\n"
        "then why='Resource temporarily unavailable'; else why='Invalid account'; fi\n"
        'echo "sbatch: error: Batch job submission failed: $why" >&2; exit 1\n'
    )
    monkeypatch.setenv("PATH", f"{tmp_path}:{os.environ['PATH']}")
    monkeypatch.delenv("SLURM_JOB_ID", raising=False)
    with pytest.raises(sk.MeshError, match=words) as caught:
        sk.Mesh((2,), cluster="slurm", job={"time": "5"}, queue_timeout=timeout)
    assert caught.value.lasting  # A recovery must not wait out `queue_timeout` a second time.
