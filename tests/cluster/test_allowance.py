"""What a local mesh takes of a container, a batch job or a computer that others use too."""

import os

import pytest

from skerry.cluster import allowance, local
from skerry.units import GiB, MiB

JOBS_VARIABLES = "SLURM_CPUS_ON_NODE SLURM_MEM_PER_NODE PBS_JOBID PBS_NODEFILE NCPUS NSLOTS"


@pytest.fixture(autouse=True)
def large_computer(tmp_path, monkeypatch):
    """It has 64 cores, 256 GiB, no control group and no batch system."""
    monkeypatch.setattr(os, "sched_getaffinity", lambda pid: set(range(64)))
    monkeypatch.setattr(local, "physical_memory", lambda: 256 * GiB)
    for function in local.usable_cores, local.machine_memory, local.free_memory:
        monkeypatch.setattr(function, "__defaults__", (tmp_path,))
    monkeypatch.setenv("PATH", str(tmp_path))
    for name in JOBS_VARIABLES.split():
        monkeypatch.delenv(name, raising=False)


def write(root, membership, files):
    groups = {f"sys/fs/cgroup/{name}": text for name, text in files.items()}
    for name, text in (groups | {"proc/self/cgroup": membership}).items():
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        (root / name).write_text(f"{text}\n")


def quota(folder, microseconds):
    return {f"{folder}/cpu.cfs_quota_us": microseconds, f"{folder}/cpu.cfs_period_us": 100000}


@pytest.mark.parametrize(
    ("membership", "files", "cores"),
    [
        ("0::/", {"cpu.max": "400000 100000"}, 4),
        ("0::/", {"cpu.max": "max 100000"}, 64),
        ("0::/", {"cpu.max": "25000 50000"}, 1),
        ("0::/", {"cpu.max": "9000000 100000"}, 64),
        ("0::/pod/box", {"pod/cpu.max": "250000 100000", "pod/box/cpu.max": "max 100000"}, 3),
        ("3:cpu,cpuacct:/a/b", quota("cpu,cpuacct/a", 200000) | quota("cpu,cpuacct/a/b", -1), 2),
        ("3:cpuacct,cpu:/docker/abc", quota("cpu", 600000), 6),
        ("3:cpuset:/", quota("cpu", 600000), 64),
        ("0::/", {"memory.max": 4 * GiB}, 8),
        ("0::/", {"memory.max": 300 * MiB}, 1),
    ],
)
def test_the_default_mesh_follows_the_control_group(tmp_path, membership, files, cores):
    write(tmp_path, membership, files)
    assert allowance.unasked() == (cores, None)


@pytest.mark.parametrize(
    ("membership", "files", "available", "free"),
    [
        ("", {}, 100, 100),
        ("", {}, 1, 32),
        ("0::/a/b", {"a/memory.max": 8 * GiB, "a/memory.current": 3 * GiB}, 100, 5),
        (
            "0::/",
            {"memory.max": 8 * GiB, "memory.current": 8 * GiB}
            | {"memory.stat": f"anon 7\nactive_file {GiB}\ninactive_file {5 * GiB}"},
            100,
            6,
        ),
        (
            "4:memory:/",
            {"memory/memory.limit_in_bytes": 8 * GiB, "memory/memory.usage_in_bytes": 6 * GiB}
            | {"memory/memory.stat": f"inactive_file 0\ntotal_inactive_file {2 * GiB}"},
            100,
            4,
        ),
    ],
)
def test_workers_share_the_memory_that_is_free(tmp_path, membership, files, available, free):
    write(tmp_path, membership or "0::/", files)
    (tmp_path / "proc/meminfo").write_text(f"MemFree: 1 kB\nMemAvailable: {available * MiB} kB\n")
    assert local.LocalLauncher(2, 1).memory_per_worker == int(0.9 * free * GiB / 2)


def install_pbs(folder, qstat="echo Server"):
    for name, line in ("qsub", "exit 1"), ("qstat", qstat):
        (folder / name).write_text(f"#!/bin/sh\n{line}\n")
        (folder / name).chmod(0o755)


def test_a_login_node_of_pbs_is_spared(tmp_path, caplog):
    install_pbs(tmp_path)
    assert allowance.unasked() == (2, 4 * GiB) and local.cores_for(1) == 0
    assert "login node" in caplog.text and "slurm" not in caplog.text


def test_a_pbs_that_was_never_set_up_makes_no_login_node(tmp_path, monkeypatch):
    install_pbs(tmp_path, "echo cannot connect >&2; exit 1")
    monkeypatch.setattr(allowance, "_ANSWER", None)
    assert allowance.unasked() == (64, None)


@pytest.mark.parametrize(
    ("hosts", "threads", "cores"), [("a", "8", 8), ("a a a b b b", "2", 6), (None, "5", 5)]
)
def test_a_job_of_pbs_takes_its_own_cores(tmp_path, monkeypatch, hosts, threads, cores):
    install_pbs(tmp_path)
    if hosts:
        (tmp_path / "nodes").write_text("\n".join(hosts.split()))
    variables = {"PBS_JOBID": "7.head", "NCPUS": threads, "PBS_NODEFILE": tmp_path / "nodes"}
    for name, value in variables.items():
        monkeypatch.setenv(name, str(value))
    assert allowance.unasked() == (cores, None) and local.cores_for(1) == cores
