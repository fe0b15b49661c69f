"""A later file of defaults overrules an earlier one."""

import sys

from skerry.cluster.remote.slurm.script import DEFAULTS_VARIABLE, job_options


def test_only_the_later_way_of_asking_for_memory_reaches_slurm(tmp_path, monkeypatch):
    (tmp_path / "etc/skerry").mkdir(parents=True)
    (tmp_path / "etc/skerry/slurm.toml").write_text('mem = "8G"')
    (tmp_path / "mine.toml").write_text('mem_per_cpu = "2G"')
    monkeypatch.setattr(sys, "prefix", str(tmp_path))
    monkeypatch.setenv(DEFAULTS_VARIABLE, str(tmp_path / "mine.toml"))
    for job, wanted in ({}, ("mem-per-cpu", "2G")), ({"mem": "4G"}, ("mem", "4G")):
        assert [x for x in job_options(job) if x[0].startswith("mem")] == [wanted]
