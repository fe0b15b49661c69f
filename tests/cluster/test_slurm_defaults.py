"""Files of defaults for Slurm."""

import os
import subprocess
import sys

import pytest

from skerry.cluster.remote.slurm.script import DEFAULTS_VARIABLE, job_options


def test_only_the_later_way_of_asking_for_memory_reaches_slurm(tmp_path, monkeypatch):
    (tmp_path / "etc/skerry").mkdir(parents=True)
    (tmp_path / "etc/skerry/slurm.toml").write_text('mem = "8G"')
    (tmp_path / "mine.toml").write_text('mem_per_cpu = "2G"')
    monkeypatch.setattr(sys, "prefix", str(tmp_path))
    monkeypatch.setenv(DEFAULTS_VARIABLE, str(tmp_path / "mine.toml"))
    for job, wanted in ({}, ("mem-per-cpu", "2G")), ({"mem": "4G"}, ("mem", "4G")):
        assert [x for x in job_options(job) if x[0].startswith("mem")] == [wanted]


def test_a_file_is_utf_8_whatever_the_locale(tmp_path):
    (path := tmp_path / "mine.toml").write_text('# Équipe océan\naccount = "ocean"', "utf-8")
    plain = {"LC_ALL": "C", "PYTHONUTF8": "0", DEFAULTS_VARIABLE: str(path)}
    code = f"from {job_options.__module__} import job_options; print(job_options({{}}))"
    said = subprocess.check_output([sys.executable, "-c", code], env=os.environ | plain, text=True)
    assert "('account', 'ocean')" in said


def test_a_file_in_another_encoding_is_named(tmp_path, monkeypatch):
    (path := tmp_path / "mine.toml").write_text("# Équipe océan", "latin-1")
    monkeypatch.setenv(DEFAULTS_VARIABLE, str(path))
    with pytest.raises(ValueError, match=r"mine\.toml cannot be read"):
        job_options({})
