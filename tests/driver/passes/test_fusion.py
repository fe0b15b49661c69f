"""Merging groups into stages."""

import reanalysis

import skerry as sk
from skerry.plan.stages import Stage
from tests.driver.passes.support import SHARD, archive, planned, steps, stored


def test_readers_of_one_array_share_a_stage(dry):
    x = stored(dry)
    wanted = [x.max(axis=1), (x * x).sum(axis=1), x - 1]
    (stage,) = steps(planned(dry, *wanted), Stage)
    assert len(stage.results) == 3


def test_results_of_one_file_share_a_pass(tmp_path):
    with sk.Mesh(4, dry_run=True, sandbox=False, memory_limit="64 MiB", spill=False) as mesh:
        x = archive(tmp_path, (4000, 300, 400), (5, 300, 400))
        weights = sk.ones((300, 400, 6), dtype="f4")
        wanted = [(x * x).mean(axis=0), x.max(axis=0), sk.tensordot(x, weights, 2), x[:, [5, 9, 3]]]
        wanted.append(sk.tensordot(x, sk.ones((6, 300, 400), dtype="f4") * 2, ((1, 2), (1, 2))))
        mesh._program.compute([y._value for y in wanted])
        assert mesh.stats().bytes_read == x.nbytes


def test_a_merge_never_costs_an_in_place_write(dry):
    x = stored(dry)
    y, z = x * 2, (x * x[:, ::-1][::1]).max(axis=0)
    del x
    assert planned(dry, y, z).peak < SHARD / 4


def test_a_mean_joins_its_reader_sooner_than_spoil_a_stencils_tiles():
    with sk.Mesh((4, 8), dry_run=True, sandbox=False) as mesh:
        given = {k: x.persist() for k, x in reanalysis.inputs(sk, "medium", 0).items()}
        mesh.wait()
        t = given.pop("ensemble")
        for _ in range(2):
            t = reanalysis.forecast(sk, t, given["u"], given["v"], given["ocean"])
        t = reanalysis.analysis(sk, t, given["observed"][0], given["precision"])
        stages = steps(planned(mesh, t), Stage)
        stencil, update = (x for x in stages if t.shape in [y.shape for y in x.results])
        assert len(stencil.results) == len(update.results) == 1
