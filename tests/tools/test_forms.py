import csv
import io
import os
import re
import signal
import threading
import time

import numpy as np
import pytest
import xarray as xr

import skerry as sk
from skerry import Partial, Replicate, Shard


def gallery():
    with sk.Mesh((16, 32), dry_run=True, sandbox=False) as mesh:
        state = sk.zeros((64, 50, 3600, 7200))
        yield from (mesh, state, state.reshape(64, -1), state[:, :, :300], state.sum())
        yield sk.zeros((3600, 7200), placements=(Partial(), Shard(1)))
        yield sk.zeros((10**6, 5), placements=(Shard(1), Replicate()))
        yield sk.zeros((0, 3), placements=(Shard(0), Shard(1)))
    for shape in (1, 1000, (2, 3, 4)):
        with sk.Mesh(shape, dry_run=True, sandbox=False):
            yield sk.zeros((10**5, 300), dtype=sk.int8)


def test_the_text_of_a_large_partial():
    with sk.Mesh((16, 4), dry_run=True, sandbox=False):
        x = sk.zeros((64, 3600, 7202), placements=(Partial(), Shard(2)))
        assert repr(x) == (
            "Array(float64[64, 3600, 7202] (Partial('sum'), Shard(2)))\n"
            "  12.4 GiB, 3.09 GiB per worker, on a mesh of 16x4 (dry run)\n"
            "  dim 0    64 [###############################] whole\n"
            "  dim 1  3600 [###############################] whole\n"
            "  dim 2  7202 [######|........|......|........] 4 parts of 1800 to 1801, by mesh axis 1\n"  # noqa: E501
            "  mesh axis 0: 16 terms of a pending sum"
        )


def test_no_label_is_cut_off_or_lies_on_another(page):
    forms = [(repr(x), x._repr_html_()) for x in gallery()]
    assert max(len(html) for _, html in forms) < 40_000
    assert max(len(row) for text, _ in forms for row in text.splitlines()) <= 120
    page.set_content("".join(html for _, html in forms))
    assert page.locator("svg").count() == len(forms)
    assert not page.evaluate("""[...document.querySelectorAll("svg")].flatMap(svg => {
        const frame = svg.getBoundingClientRect(), texts = [...svg.querySelectorAll("text")];
        const meet = (a, b) => a.left < b.right && b.left < a.right && a.top + 2 < b.bottom
            && b.top + 2 < a.bottom;
        return texts.filter(text => {
            const box = text.getBoundingClientRect();
            return box.right > frame.right || box.bottom > frame.bottom
                || texts.some(other => other !== text && meet(box, other.getBoundingClientRect()));
        }).map(text => text.textContent);
    })""")


def test_showing_a_large_array_never_waits_and_outlives_the_mesh():
    def shown():
        data = xr.Dataset({"x": (("a", "b"), x)})
        forms = (
            repr(x) + str(x) + f"{x}" + repr(view) + repr(data) + repr(mesh),
            x._repr_html_(),
            mesh._repr_html_(),
        )
        return [*forms, data._repr_html_()]

    with sk.Mesh((2, 1), shard_above=0) as mesh:
        x = sk.asarray(np.ones((800, 400)))
        view, given = x[1:], x + 1
        given.redistribute(x.placements, donate=True)
        assert "donated" in repr(given)
        x[0] = 2
        os.kill(mesh.workers[0].pid, signal.SIGSTOP)
        found, issued = [], mesh._program.next_name
        with mesh._program.lock:  # as while another thread waits for the workers
            thread = threading.Thread(target=lambda: found.extend(shown()), daemon=True)
            thread.start()
            thread.join(60)
        assert "skerry.Array<(Shard(0)" in found[0] and mesh._program.next_name == issued
        os.kill(mesh.workers[0].pid, signal.SIGKILL)
        with pytest.raises(sk.MeshError):
            mesh.wait()
        assert all("failed" in form for form in shown()) and "rank 0" in mesh._repr_html_()
    assert all("closed" in form for form in shown())


def test_small_arrays_print_as_numpys_do(mesh):
    data = np.arange(12, dtype=np.float32).reshape(3, 4) / 7
    x, file = sk.asarray(data), io.StringIO()
    for ours, theirs in ((x, data), (x.max(), data.max()), (x[0, 1, ...], data[0, 1, ...])):
        assert (str(ours), f"{ours}") == (str(theirs), f"{theirs}")
    assert f"{x.max():8.2f}" == f"{data.max():8.2f}"
    with pytest.raises(TypeError):
        format(x, ".2f")
    csv.writer(file).writerow(["top", sk.arange(7).max()])
    assert file.getvalue().strip() == "top,6"
    assert str(data) in x._repr_html_() and "Shard(0)" in x._repr_html_()
    wrong = x[sk.asarray([9])]
    assert "IndexError" in wrong._repr_html_()
    with pytest.raises(IndexError):
        str(wrong)


def test_a_scalar_with_no_value_says_why():
    with sk.Mesh(2, dry_run=True, sandbox=False):
        assert "dry run" in f"{sk.ones(3).sum():.2f}" and "dry run" in str(sk.ones(3))
    with sk.Mesh(2) as mesh:
        total = sk.ones(3).sum()
        os.kill(mesh.workers[0].pid, signal.SIGKILL)
        for read in (str, "{:.1f}".format):
            with pytest.raises(sk.MeshError, match="killed"):
                read(total)
        assert "failed" in repr(total) and "failed" in total._repr_html_()


def test_a_mesh_that_recovers_by_itself_prints_the_number():
    with sk.Mesh(2, on_failure="recover") as mesh:
        total = sk.ones(3).sum()
        os.kill(mesh.workers[0].pid, signal.SIGKILL)
        while "failed" not in repr(mesh):
            time.sleep(0.01)
        assert str(total) == "3.0"


def test_pictures_use_xarrays_names(mesh):
    x = xr.DataArray(sk.ones((4, 6), placements=(sk.Shard(1), sk.Shard(0))), dims=("time", "lat"))
    assert re.search(r"time +4 \[.*\n +lat +6 \[", repr(x)) and "dim 0" in repr(x.data)
    for card in (x._repr_html_(), x.to_dataset(name="sst")._repr_html_()):
        assert "splits lat" in card and "dim 0" not in card
