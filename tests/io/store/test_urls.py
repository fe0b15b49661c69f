"""A store's URL is never taken for a folder under the current one."""

from pathlib import Path

import pytest

import skerry as sk


@pytest.mark.filterwarnings("ignore:this store is one folder")
@pytest.mark.parametrize("url", ["s3://bucket/lab", "disks://n1,n2", "file:///scratch/lab"])
def test_one_that_has_been_made_a_path_is_refused(url, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with pytest.raises(ValueError, match="as a string"), sk.Mesh(1, store=Path(url)):
        sk.save(sk.ones(3), "x")
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize("host", ["localhost", "node1"])
def test_so_is_a_files_that_names_a_machine(tmp_path, monkeypatch, host):
    monkeypatch.chdir(tmp_path)
    url = f"file://{host}{tmp_path}/lab"
    with pytest.raises(ValueError, match="leave the host out"), sk.Mesh(1, store=url):
        sk.save(sk.ones(3), "x")
    assert not list(tmp_path.iterdir())


def test_two_dots_follow_a_link_as_the_system_does(tmp_path):
    (tmp_path / "far/inner").mkdir(parents=True)
    (tmp_path / "link").symlink_to("far/inner")
    sk.init_store(where := f"{tmp_path}/link/../lab")
    assert (tmp_path / "far/lab/.skerry").is_dir() and not (tmp_path / "lab").exists()
    sk.init_store(tmp_path / "lab")  # as an earlier release would have begun it
    with pytest.raises(ValueError, match="earlier releases"):
        sk.init_store(where)
