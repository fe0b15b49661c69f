"""A site that has several Slurm clusters. Real ones need an accounting database, so these don't."""

import os

import pytest

import skerry as sk

# Each command reads SLURM_CLUSTERS, and two have a variable of their own. The last cluster that is
# listed takes the job, and cancels it.
SLURM = """#!/bin/bash
name=${0##*/} clusters=${SLURM_CLUSTERS:-home}
[ $name = sbatch ] && clusters=${SBATCH_CLUSTERS:-$clusters}
[ $name = salloc ] && clusters=${SALLOC_CLUSTERS:-$clusters}
echo "$name $clusters" >> CALLS
case $name in
sinfo) echo "CLUSTER: $clusters"; echo "all*|n1|8|1:8:1 (null)";;
sbatch) cat > /dev/null; echo "77;${clusters##*,}";;
squeue) echo "CLUSTER: $clusters"; echo "77|CANCELLED|N/A|N/A|1:00|1:00||None";;
esac
"""


@pytest.mark.parametrize(
    ("variables", "spares"),
    [
        ({"SBATCH_CLUSTERS": "away"}, 0),
        ({"SBATCH_CLUSTERS": "away", "SLURM_CLUSTERS": "home", "SALLOC_CLUSTERS": "home"}, 1),
        ({"SLURM_CLUSTERS": "home,away"}, 1),
    ],
)
def test_a_job_is_followed_on_the_cluster_that_took_it(tmp_path, monkeypatch, variables, spares):
    for name in "sbatch", "salloc", "scancel", "scontrol", "sinfo", "squeue", "srun":
        (tmp_path / name).write_text(SLURM.replace("CALLS", str(tmp_path / "calls")))
        (tmp_path / name).chmod(0o755)
    monkeypatch.delenv("SLURM_JOB_ID", raising=False)
    for name, value in (variables | {"PATH": f"{tmp_path}:{os.environ['PATH']}"}).items():
        monkeypatch.setenv(name, value)
    with pytest.raises(sk.MeshError, match="job 77 was cancelled"):
        sk.Mesh(2, cluster="slurm", spares=spares)
    calls = [line.split() for line in (tmp_path / "calls").read_text().splitlines()]
    assert {where for name, where in calls if name not in ("sinfo", "sbatch")} == {"away"}
