"""What a colleague can arrange in a folder that a group shares, or on a machine's scratch drive."""

import os
import shutil
import stat
import struct
from pathlib import Path

import numpy as np
import pytest

import skerry as sk
from skerry.io.store.disks.volume import Folder
from skerry.node.config import claim
from tests.io.store.support import chunk_files, eventually
from tests.support.stores import begun

ANN, BOB, CAROL, LAB = 62200, 62201, 62202, 62210
VERSION = f"{'a' * 32}-{'0' * 16}-{'0' * 8}"
ACCESS_LIST = "system.posix_acl_access"


def make(path: Path, mode: int, owner: int = -1, group: int = -1) -> Path:
    path.mkdir()
    give(path, owner, group)
    path.chmod(mode)
    return path


def give(path: Path, owner: int, group: int = -1) -> None:
    try:
        os.lchown(path, owner, group)
    except OSError:
        pytest.skip("it needs root, to give files away")


def mode_of(path: Path) -> int:
    return stat.S_IMODE(path.stat().st_mode)


@pytest.mark.parametrize("planted", ["saves", "runs/saves"])
def test_a_link_of_anothers_on_the_way_does_not_lead_into_a_closed_folder(tmp_path, planted):
    project, home = make(tmp_path / "project", 0o777), make(tmp_path / "home", 0o700)
    first = planted.partition("/")[0]
    (project / first).symlink_to(home)
    give(project / first, BOB)
    refused = pytest.raises(
        (sk.StoreError, PermissionError), match="another person's symbolic link"
    )
    with refused:
        sk.init_store(project / planted)
    with pytest.raises(sk.StoreError), sk.Mesh(1, store=(project / planted).as_uri()):
        sk.save(sk.ones(3), "x")
    assert not os.listdir(home)


def test_a_colleagues_link_to_the_groups_folder_is_followed(tmp_path):
    (make(tmp_path / "saves", 0o775, group=LAB) / "README").touch()  # It is no bare mount point.
    (link := tmp_path / "current").symlink_to("saves")
    give(link, BOB)
    with sk.Mesh(1, store=begun(link.as_uri())):
        sk.save(sk.ones(3), "x")
        assert int(sk.load("x").sum()) == 3 and (link / "x/data").is_dir()


def test_ones_own_link_is_not_followed_where_a_colleague_could_have_moved_it(tmp_path):
    project, home = make(tmp_path / "project", 0o777), make(tmp_path / "home", 0o700)
    (project / ".skerry").symlink_to(home)
    with pytest.raises(PermissionError, match="symbolic link"):
        Folder(project / ".skerry").make_folder("records")
    assert not os.listdir(home)


def test_a_store_that_another_made_first_in_a_folder_like_tmp_is_not_written_to(tmp_path):
    make(make(tmp_path / "scratch", 0o1777) / ".skerry", 0o777, BOB)
    with pytest.raises(PermissionError, match="another person"):
        Folder(tmp_path / "scratch/.skerry").make_folder("records")


def test_a_data_folder_that_another_made_first_is_refused(tmp_path):
    with pytest.raises(ValueError, match="others use"):
        claim(make(tmp_path / "data", 0o700, BOB))


@pytest.mark.parametrize("key", ["../outside", "records/../../outside", "/tmp"])
def test_no_key_leads_upwards(tmp_path, key):
    with pytest.raises(PermissionError):
        Folder(tmp_path / "store").make_folder(key)


@pytest.mark.parametrize("place", [f"versions/{VERSION}", f"writers/{'0' * 16}", "pins/x"])
def test_removing_takes_only_what_the_store_could_have_made(tmp_path, place):
    root = make(tmp_path / "store", 0o777)
    make(root / place.partition("/")[0], 0o777)
    moved = make(root / place, 0o777)
    closed, ajar = make(moved / "closed", 0o700), make(moved / "open", 0o777)
    theirs = closed / "zarr.json", closed / "c.0", ajar / "notes", moved / "notes"
    for path in theirs:
        path.touch()
    Folder(root).remove(place)
    assert all(path.exists() for path in theirs)


def test_removing_spares_a_folder_that_is_open_to_some_other_group(tmp_path):
    root = make(tmp_path / "store", 0o775, group=LAB)
    moved = make(make(root / "versions", 0o775, group=LAB) / VERSION, 0o775, BOB, LAB)
    (chunk := make(moved / "data", 0o775, ANN, ANN) / "c.0").touch()
    Folder(root).remove(f"versions/{VERSION}")
    assert chunk.exists()


def test_removing_spares_a_folder_that_an_access_list_closes_to_the_group(tmp_path):
    """Its mode shows the list's mask, and so looks like that of the store's own."""
    root = make(tmp_path / "store", 0o770, group=LAB)
    moved = make(make(root / "versions", 0o770, group=LAB) / VERSION, 0o770, BOB, LAB)
    (chunk := make(moved / "data", 0o770, ANN, LAB) / "c.0").touch()
    rows = (1, 7, -1), (2, 7, CAROL), (4, 0, -1), (16, 7, -1), (32, 0, -1)
    packed = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *row) for row in rows)
    try:
        os.setxattr(chunk.parent, ACCESS_LIST, packed)
    except OSError:
        pytest.skip("this file system has no access control lists")
    Folder(root).remove(f"versions/{VERSION}")
    assert chunk.exists()


def test_no_name_puts_a_link_among_a_persons_own_files(tmp_path):
    """`store repair` makes the links of everybody's names. Those from before sharing still move."""
    with sk.Mesh(1, store=begun(tmp_path.as_uri())):
        sk.save(sk.ones(3), "run/a")
        tmp_path.chmod(0o777)
        (script := make(tmp_path / "code", 0o700) / "analyse.py").touch()
        for name in "code/numpy", "code/scipy/__init__.py", "run/a", "run/b":
            sk.save(sk.ones(3), name)
    assert list(script.parent.iterdir()) == [script]
    assert (tmp_path / "run/a/data").is_dir() and (tmp_path / "run/b/data").is_dir()


def test_a_closed_folder_that_is_moved_into_a_draft_is_not_written_to(tmp_path):
    (folder := Folder(make(tmp_path / "store", 0o777))).make_folder(f"versions/{VERSION}")
    closed = make(tmp_path / f"store/versions/{VERSION}/data", 0o700)
    (closed / "zarr.json").write_text("hers")
    with pytest.raises(PermissionError):
        folder.create(f"versions/{VERSION}/data/zarr.json", b"ours")
    assert (closed / "zarr.json").read_text() == "hers"


@pytest.mark.parametrize("mode", [0o700, 0o1700])
def test_a_closed_folder_that_takes_a_new_folders_place_stays_closed(tmp_path, monkeypatch, mode):
    def make_and_swap(name, *arguments, real=os.mkdir, **options):
        real(name, *arguments, **options)
        closed.rename(tmp_path / name)

    tmp_path.chmod(0o777)
    ((closed := make(tmp_path / "thesis", mode)) / "one.tex").touch()
    monkeypatch.setattr(os, "mkdir", make_and_swap)
    Folder(tmp_path).make_folder("run-7")
    assert (tmp_path / "run-7/one.tex").exists() and mode_of(tmp_path / "run-7") == mode


def test_a_folder_whose_maker_died_before_opening_it_is_opened_by_the_next(tmp_path, monkeypatch):
    def die(*_):
        raise KeyboardInterrupt

    tmp_path.chmod(0o777)
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(os, "fchmod", die)
        Folder(tmp_path / "a/.skerry").make_folder("records")
    Folder(tmp_path / "a/.skerry").make_folder("records")
    assert {mode_of(path) for path in tmp_path.rglob("*")} == {0o2777}


def test_a_hard_link_that_is_withdrawn_in_time_is_not_written_through(tmp_path, monkeypatch):
    def open_and_withdraw(name, *arguments, real=os.open, **options):
        fd = real(name, *arguments, **options)
        if name == "chunk" and os.fstat(fd).st_nlink > 1:
            (tmp_path / "chunk").unlink()
        return fd

    (private := tmp_path / "private").write_text("hers")
    os.link(private, tmp_path / "chunk")
    monkeypatch.setattr(os, "open", open_and_withdraw)
    Folder(tmp_path).create("chunk", b"ours")
    assert (private.read_text(), (tmp_path / "chunk").read_text()) == ("hers", "ours")


def test_what_root_makes_in_a_persons_store_is_that_persons(tmp_path):
    folder = Folder(root := make(tmp_path / "machine-0", 0o750, ANN, LAB))
    folder.make_folder("records")
    with folder.locked():
        folder.replace("records/roster", b"")
    for path in root.rglob("*"):
        status = path.stat()
        assert (status.st_uid, status.st_gid, status.st_mode & 0o027) == (ANN, LAB, 0), path


def test_a_stand_in_disk_that_is_made_again_is_as_closed_as_the_others(tmp_path):
    usual = os.umask(0o077)
    try:
        with sk.Mesh(2, machines=2, store=begun(tmp_path)):
            sk.save(sk.ones(3), "x")
        shutil.rmtree(tmp_path / "machine-1")
        os.umask(0o022)
        with sk.Mesh(2, machines=2, store=tmp_path):
            eventually(lambda: bool(chunk_files(tmp_path / "machine-1")))
    finally:
        os.umask(usual)
    assert mode_of(tmp_path / "machine-1") == 0o700


def test_an_access_list_is_passed_on_to_all_that_the_store_makes(tmp_path):
    def rights_in(path):
        rows = struct.iter_unpack("<HHi", os.getxattr(path, ACCESS_LIST)[4:])
        return {(tag, who): granted for tag, granted, who in rows}

    rows = (1, 7, -1), (2, 7, CAROL), (4, 5, -1), (16, 7, -1), (32, 0, -1)
    packed = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *row) for row in rows)
    try:
        os.setxattr(tmp_path, ACCESS_LIST, packed)
    except OSError:
        pytest.skip("this file system has no access control lists")
    (folder := Folder(tmp_path / ".skerry")).make_folder("records")
    folder.replace("records/roster", b"")
    assert rights_in(tmp_path / ".skerry/records") == rights_in(tmp_path)
    file = rights_in(tmp_path / ".skerry/records/roster")
    assert file == {who: granted & 6 for who, granted in rights_in(tmp_path).items()}


def test_every_dtype_is_saved_and_a_removed_save_leaves_nothing(tmp_path):
    """Records and removal each go by a list, which must keep up with what a save writes."""
    codes = "?" + np.typecodes["AllInteger"] + "efdFD"
    arrays = {f"a {k}": np.ones((2,) * (k % 3), code) for k, code in enumerate(codes)}
    arrays["swapped"] = np.ones(3, ">f8")
    with sk.Mesh(1, store=begun(tmp_path.as_uri())) as mesh:
        sk.save({label: sk.asarray(x) for label, x in arrays.items()}, "x")
        saved = mesh._store.find("x").arrays
        assert [x.dtype for x in saved.values()] == [x.dtype.name for x in arrays.values()]
        mesh._store.remove("x")
    assert not os.listdir(tmp_path / ".skerry/versions")


def test_junk_in_the_place_of_a_names_link_does_not_fail_its_save(tmp_path):
    (make(tmp_path / "x", 0o777) / "zarr.json").write_text("[" * 10**4)
    with sk.Mesh(1, store=begun(tmp_path.as_uri())):
        sk.save(sk.ones(3), "x")
        assert int(sk.load("x").sum()) == 3
