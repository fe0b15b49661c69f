"""What is computed again, in place of being stored."""

import skerry as sk
from skerry.plan.stages import Stage
from tests.driver.passes.support import SHAPE, SHARD, archive, steps, watching


def test_a_file_is_read_twice_rather_than_spilled(tmp_path):
    with sk.Mesh(4, dry_run=True, memory_limit="64 MiB") as mesh:
        x = archive(tmp_path, (4000, 300, 400), (5, 300, 400))
        mesh._program.compute([sk.exp(x).std(axis=0, dtype="f8")._value])
        stats = mesh.stats()
    assert (stats.bytes_read, stats.bytes_spilled) == (2 * x.nbytes, 0)


def test_a_loop_is_not_computed_from_its_start_on_every_turn():
    with sk.Mesh(4, dry_run=True, memory_limit=SHARD // 2) as mesh, watching(mesh) as seen:
        x = sk.random.default_rng(0).random(SHAPE)
        for _ in range(200):
            x = sk.tanh(x) * 3 - 1
            mesh._program.compute([x.sum()._value])
    assert max(len(stage.members) for each in seen for stage in steps(each, Stage)) < 100
