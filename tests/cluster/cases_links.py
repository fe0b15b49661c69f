"""Colleagues' links and moved folders, on the way to users' files and within them.

Each case acts as real accounts, as those in `cases_security` do.
"""

import os
from pathlib import Path

from tests.cluster.cases_security import ANN, BOB, LAB, STORE, Lab, last, need, set_acl, until
from tests.support.cases import case, main
from tests.support.probes import probes_in

WRITING = """
import warnings, xarray as xr
warnings.simplefilter("ignore")
def data(value, module=sk):
    return xr.Dataset({"sst": ("t", module.full(9, float(value)))})
def attempt(write):
    try:
        write()
    except (sk.StoreError, OSError):
        pass
"""


def ann(lab, code, **options):
    said = lab.python(ANN, WRITING + code, **options)
    assert not said, last(said)


def contents(folder):
    return {path: path.is_file() and path.read_bytes() for path in Path(folder).rglob("*")}


def folder_of(owner, path, mode):
    (path := Path(path).absolute()).mkdir()
    os.chown(path, owner, LAB)
    path.chmod(mode)
    return path


def link(owner, path, destination):
    (path := Path(path).absolute()).symlink_to(destination)
    os.lchown(path, owner, owner)
    return path


@case("promise", seconds=120)
def colleagues_links_to_common_folders_are_followed():
    """Ann works in a folder of her own below a link of Bob's, or in one that she has opened to the
    group. Root's links seem to be nobody's on some file servers."""
    need("netCDF4")
    with Lab() as lab:
        places = []
        for name, mode in ("project", 0o2775), ("scratch", 0o1777), ("people", 0o755):
            folder_of(ANN, folder_of(0, name, mode) / "ann", 0o700)
            places.append(f"{link(BOB, f'to-{name}', name)}/ann")
        places.append(str(link(BOB, "to-cruise", folder_of(ANN, "cruise", 0o2775))))
        places.append(str(link(65534, "to-work", folder_of(ANN, "work", 0o700))))
        lab.use("cruise")
        code = f"for place in {places}:\n"
        code += "    sk.init_store(f'{place}/saves')\n"
        code += "    with sk.Mesh(1, store=f'file://{place}/saves'):\n"
        code += "        sk.save(sk.ones(3), 'x'); data(1).to_netcdf(f'{place}/out.nc')\n"
        code += "        data(1).to_zarr(f'{place}/out.zarr')"
        ann(lab, code)
        code = "sk.Mesh(1); data(1).to_netcdf('run.nc'); data(1).to_zarr('run.zarr')"
        (group := lab.group_folder("runs")).chmod(0o2775)
        ann(lab, code, cwd=group, umask=0o002)
        assert not lab.shell(BOB, f"cd {group}; ln -s run.nc last.nc; ln -s run.zarr last.zarr")
        code = "sk.Mesh(1); data(2).to_netcdf('last.nc', mode='a')\n"
        ann(lab, code + "data(2).to_zarr('last.zarr', append_dim='t')", cwd=group)


@case("lost", seconds=60)
def append_keeps_a_member_that_a_colleague_has_linked():
    """Bob links the lab's grid into a group, and it is still there after Ann's append."""
    with Lab() as lab:
        group = lab.group_folder("project")
        grid = "xr.Dataset({'depth': ('x', np.ones(4))}).to_zarr('grid.zarr')"
        ann(lab, f"data(1, np).to_zarr('out.zarr'); {grid}", cwd=group, umask=0)
        link(BOB, group / "out.zarr/depth", group / "grid.zarr/depth")
        code = "import zarr; zarr.consolidate_metadata('out.zarr'); sk.Mesh(1)\n"
        code += "data(2).to_zarr('out.zarr', append_dim='t')\n"
        ann(lab, code + "assert 'depth' in xr.open_zarr('out.zarr', chunks=None)", cwd=group)


@case("lost", seconds=120)
def own_link_does_not_vouch_for_a_planted_one():
    """Ann's links in her home lead into the group's folder, where Bob's lead on to her own."""
    need("netCDF4")
    with Lab() as lab:
        group, closed = lab.group_folder("project"), folder_of(ANN, "ann/closed", 0o700)
        ann(lab, "data(1, np).to_zarr('closed/out.zarr'); data(1, np).to_netcdf('closed/out.nc')")
        link(ANN, "ann/work", link(BOB, group / "work", closed))
        link(ANN, "ann/out.zarr", link(BOB, group / "out.zarr", closed / "out.zarr"))
        before = contents(closed)
        code = "sk.Mesh(1); attempt(lambda: data(2).to_netcdf('work/out.nc'))\n"
        code += "for path in 'work/out.zarr', 'out.zarr':\n"
        ann(lab, code + "    attempt(lambda: data(2).to_zarr(path, mode='w'))")
        assert contents(closed) == before, "her closed files were replaced"


def meddle_with_a_draft(lab, group, mode, command):
    """Bob runs a command in the draft of a job of Ann's, which computes until he has."""
    code = f"""
def when_told(a):
    while os.getpid() != DRIVER and not os.path.exists("site-packages/go"):
        time.sleep(0.05)
    return a
DRIVER = os.getpid()
sk.Mesh(1)
x = sk.apply_gufunc(when_told, "(i)->(i)", sk.full(9, 2.0), output_dtypes=float)
attempt(lambda: xr.Dataset(dict(sst=("t", x))).to_zarr("out.zarr", mode={mode!r}))
"""
    group.chmod(0o2775)
    ann(lab, "data(1, np).to_zarr('out.zarr')", cwd=group, umask=0o002)
    job = lab.script(ANN, WRITING + code, cwd=group, umask=0o002)
    drafts = until(lambda: list(group.glob("out.zarr/**/.skerry-draft-*")), 50)
    assert drafts, last(job.communicate()[0])
    assert not (said := lab.shell(BOB, f"set -e; cd {drafts[0]}; {command}")), said
    (probes_in(group) / "go").touch()
    assert not (said := job.communicate()[0]), last(said)


def results_with_a_closed_folder(lab, group):
    results = lab.group_folder(group / "results")
    lab.shell(ANN, f"mkdir -m 700 {results}/ann; echo Atlantis > {results}/ann/one.tex")
    return results


@case("lost", seconds=120)
def workers_do_not_write_through_a_link_in_the_draft():
    """Bob puts a link to Ann's closed store there: one of his, and then one of her own."""
    with Lab() as lab:
        ann(lab, "data(1, np).to_zarr('closed.zarr')", umask=0o077)
        before = contents(closed := lab.top / "ann/closed.zarr")
        group = lab.group_folder("one")
        meddle_with_a_draft(lab, group, "w", f"rm -rf sst; ln -s {closed}/sst sst")
        assert contents(closed) == before, "her closed store was written to"
        hers = link(ANN, lab.group_folder("two") / "mine", closed / "sst")
        meddle_with_a_draft(lab, hers.parent, "r+", f"mv {hers} chunks")
        assert contents(closed) == before, "her closed store was written to, through her own link"


@case("lost", seconds=120)
def workers_do_not_fill_a_file_that_is_swapped_for_a_netcdf_draft():
    """Just before they are told where it is, Bob gives its folder's name to one of his own, which
    has a link to a file of Ann's."""
    need("netCDF4")
    code = """
from skerry.io.formats.writing.targets import NetcdfTarget
def begin(*args, real=NetcdfTarget.__init__):
    print(); input()
    real(*args)
NetcdfTarget.__init__ = begin
sk.Mesh(1); xr.Dataset({"sst": ("t", sk.ones(2**18))}).to_netcdf("out.nc")
print(float(xr.load_dataset("out.nc").sst.sum()))
"""
    with Lab() as lab:
        lab.shell(ANN, "echo text > .profile")
        group = lab.group_folder("project")
        (job := lab.script(ANN, WRITING + code, cwd=group)).stdout.readline()
        (draft,) = group.glob(".skerry-draft-*")
        line = f"mv {draft} {draft}-old; mkdir {draft}; ln -s {lab.top}/ann/.profile {draft}/out.nc"
        assert not (said := lab.shell(BOB, line)), said
        said = job.communicate("\n")[0]
        assert Path("ann/.profile").read_bytes() == b"text\n", "her workers wrote in her .profile"
        assert last(said) == f"{2**18}.0", said


def link_just_before_xarray_opens(write):
    """Bob puts a link to Ann's `.profile` at the name that xarray is about to open."""
    need("netCDF4")
    code = """
from xarray.backends import CachingFileManager as Manager
def opening(self, opener, path, real=Manager.__init__, **options):
    print(os.path.realpath(path)); input()
    real(self, opener, path, **options)
Manager.__init__ = opening
sk.Mesh(1)
"""
    with Lab() as lab:
        lab.shell(ANN, "echo text > .profile")
        group = lab.group_folder("project")
        job = lab.script(ANN, f"{WRITING}{code}attempt(lambda: {write})", cwd=group)
        path = job.stdout.readline()
        assert path.endswith("out.nc\n"), job.communicate()[0]
        if (folder := Path(path).parent) != group:
            assert not (said := lab.shell(BOB, f"mv {folder} {folder}-old; mkdir {folder}")), said
        assert not (said := lab.shell(BOB, f"ln -sf {lab.top}/ann/.profile {folder}/out.nc")), said
        job.communicate("\n" * 9)
        assert Path("ann/.profile").read_bytes() == b"text\n", "she wrote over her .profile"


@case("lost", seconds=120)
def netcdf_write_follows_no_link_that_arrives_after_its_check():
    """The draft is reached by its folder's descriptor."""
    link_just_before_xarray_opens("data(1).to_netcdf('out.nc')")


@case("lost", seconds=120)
def netcdf_template_follows_no_link_that_arrives_after_its_check():
    """xarray makes a template by its name, in the open folder."""
    link_just_before_xarray_opens("data(1).to_netcdf('out.nc', compute=False)")


@case("lost", seconds=120)
def one_of_many_netcdf_templates_follows_no_link_that_arrives_after_its_check():
    """Not even that of a dataset which has none of our arrays."""
    write = "xr.save_mfdataset([data(1, np), data(2)], ['out.nc', 'two.nc'], compute=False)"
    link_just_before_xarray_opens(write)


@case("lost", seconds=120)
def netcdf_write_of_dasks_follows_no_link_that_arrives_after_its_check():
    """Dask's workers cannot use our descriptor, so xarray is given the draft's name."""
    need("dask")
    link_just_before_xarray_opens("data(1).assign(b=data(2, np).sst.chunk()).to_netcdf('out.nc')")


@case("lost", seconds=120)
def tree_that_is_moved_into_a_draft_is_neither_published_nor_deleted():
    """It holds a closed folder of Ann's, which Bob can neither read nor delete."""
    with Lab() as lab:
        results = results_with_a_closed_folder(lab, group := lab.group_folder("project"))
        meddle_with_a_draft(lab, group, "r+", f"mkdir -m 777 chunks; mv {results} chunks")
        assert any(group.rglob("one.tex")), "her closed folder was emptied"
        assert not (seen := lab.shell(BOB, f"grep -rls Atlantis {group}")), f"Bob has read {seen}"


@case("security", seconds=120)
def tree_that_is_moved_into_a_draft_is_not_opened_by_a_recovery():
    """It holds a closed folder of Ann's, and her write then loses a worker and goes on."""
    code = """
from skerry.driver.data import sinks
def write(*jobs, real=sinks.write):
    print(); input()
    os.kill(mesh.workers[1].pid, 9)
    return real(*jobs)
mesh, sinks.write = sk.Mesh(2, on_failure="recover"), write
attempt(lambda: data(2).to_zarr("out.zarr", mode="w"))
print(mesh.recoveries)
"""
    with Lab() as lab:
        (group := lab.group_folder("project")).chmod(0o2775)
        results = results_with_a_closed_folder(lab, group)
        (job := lab.script(ANN, WRITING + code, cwd=group, umask=0o002)).stdout.readline()
        assert not (said := lab.shell(BOB, f"mv {results} {group}/out.zarr/.skerry-draft-*")), said
        assert last(said := job.communicate("\n")[0]) == "1", said
        assert any(group.rglob("one.tex")), "her closed folder was emptied"
        assert not (seen := lab.shell(BOB, f"grep -rls Atlantis {group}")), f"Bob has read {seen}"


@case("lost", seconds=120)
def append_deletes_no_tree_that_was_moved_into_the_store():
    """Bob cannot delete Ann's closed folder. He moves it into her Zarr store, within one that he
    names as what an interrupted replacement leaves."""
    plants = (
        "mv results out.zarr/skerry-old-0",
        "mkdir -m 777 out.zarr/skerry-old-0-part; mv results out.zarr/skerry-new-0",
    )
    with Lab() as lab:
        for k, plant in enumerate(plants):
            (group := lab.group_folder(f"project-{k}")).chmod(0o2775)
            results_with_a_closed_folder(lab, group)
            ann(lab, "data(1, np).to_zarr('out.zarr')", cwd=group, umask=0o002)
            assert not (said := lab.shell(BOB, f"cd {group}; {plant}")), said
            ann(lab, "sk.Mesh(1); data(2).to_zarr('out.zarr', append_dim='t')", cwd=group)
            assert any(group.rglob("one.tex")), f"her closed folder was deleted, after `{plant}`"


@case("lost", seconds=60)
def replacement_does_not_empty_a_common_folder_that_a_link_leads_to():
    """Bob may write there too, and makes it look like Zarr. But he may not delete Ann's folder."""
    with Lab() as lab:
        results = results_with_a_closed_folder(lab, group := lab.group_folder("project"))
        assert not lab.shell(BOB, f"touch {results}/.zgroup; ln -s results {group}/out.zarr")
        link(ANN, "ann/out.zarr", f"{group}/out.zarr/")
        code = f"sk.Mesh(1)\nfor path in 'out.zarr', '{group}/out.zarr':\n"
        ann(lab, code + "    attempt(lambda: data(2).to_zarr(path, mode='w'))")
        assert (results / "ann/one.tex").exists(), "her closed folder was deleted"


@case("promise", seconds=90)
def colleagues_take_turns_at_a_file_with_an_access_list():
    """Neither is in the other's own group, so each new file has another owner and another group."""
    need("netCDF4")
    with Lab() as lab:
        group = lab.group_folder("project")
        ann(lab, "data(1, np).to_netcdf('out.nc')", cwd=group)
        set_acl(group / "out.nc", BOB, 6, group=0)
        for user in BOB, ANN, BOB:
            code = WRITING + "sk.Mesh(1); data(2).to_netcdf('out.nc', mode='a')"
            assert not (said := lab.python(user, code, cwd=group)), last(said)
        assert "denied" in lab.shell(STORE, f"cat {group}/out.nc")


def plant_a_group(lab, folder):
    code = "import zarr; zarr.create_group('g', overwrite=True); zarr.consolidate_metadata('g')"
    lab.python(BOB, code)
    assert not lab.shell(BOB, f"cp g/zarr.json {folder}")


@case("security", seconds=90)
def planted_group_is_told_nothing_of_a_closed_store():
    """Bob makes the folder above Ann's closed store a Zarr group with consolidated metadata. She
    writes that store, and then another beside it."""
    with Lab() as lab:
        folder_of(ANN, (group := lab.group_folder("project")) / "closed.zarr", 0o700)
        secret = "data(1, {}).assign_attrs(site='Atlantis').to_zarr('closed.zarr', mode={!r})"
        plant_a_group(lab, group)
        code = f"sk.Mesh(1); attempt(lambda: {secret.format('sk', 'w')})\n"
        code += secret.format("np", "a") + "\n"
        code += "attempt(lambda: data(1).to_zarr('open.zarr', mode='w'))\n"
        ann(lab, code + "attempt(lambda: sk.to_zarr(sk.ones(3), 'more.zarr'))", cwd=group)
        assert not (seen := lab.shell(BOB, f"grep -rls Atlantis {group}")), f"Bob has read {seen}"


@case("security", seconds=60)
def planted_group_is_told_nothing_of_a_store_that_is_open_to_another_group():
    """Ann's store may be read by a group that Bob is not in."""
    with Lab() as lab:
        plant_a_group(lab, group := lab.group_folder("project"))
        os.chown(folder_of(ANN, group / "closed.zarr", 0o750), ANN, ANN)
        code = "data(1, np).assign_attrs(site='Atlantis').to_zarr('closed.zarr', mode='a')\n"
        ann(lab, code + "sk.Mesh(1); attempt(lambda: sk.to_zarr(sk.ones(3), 'a.zarr'))", cwd=group)
        assert not (seen := lab.shell(BOB, f"grep -rls Atlantis {group}")), f"Bob has read {seen}"


@case("security", seconds=90)
def planted_group_is_told_nothing_however_it_is_written_to():
    """Ann names Bob's group as her store. One store there is closed, one has only its metadata
    closed, and one is behind a link of her own. Her open store is listed all the same."""
    with Lab() as lab:
        plant_a_group(lab, group := lab.group_folder("project"))
        secret = "data(1, np).assign_attrs(site='Atlantis').to_zarr({!r}, mode='a')\n"
        paths = f"{group}/closed", f"{group}/half", "private/linked"
        ann(lab, "".join(map(secret.format, paths)) + f"data(1, np).to_zarr('{group}/open')")
        for path in group / "closed", group / "half/zarr.json", lab.top / "ann/private":
            path.chmod(0o700)
        link(ANN, group / "linked", lab.top / "ann/private/linked")
        code = "import zarr; sk.Mesh(1); sk.to_zarr(sk.ones(3), '.', 'a')\n"
        code += "for mode in 'w', 'a': data(1).to_zarr('.', group='b', mode=mode)\n"
        code += "assert {'a', 'b', 'open'} <= set(zarr.open_consolidated('.'))"
        ann(lab, code, cwd=group)
        assert not (seen := lab.shell(BOB, f"grep -rls Atlantis {group}")), f"Bob has read {seen}"


@case("security", seconds=60)
def metadata_that_is_a_planted_link_is_not_copied():
    """Bob's `zarr.json` is a link to that of Ann's closed store, which a write would replace with
    a file that he could read."""
    with Lab() as lab:
        code = "data(1, np).assign_attrs(site='Atlantis').to_zarr('closed.zarr')"
        ann(lab, code, umask=0o077)
        group = lab.group_folder("project")
        link(BOB, group / "zarr.json", lab.top / "ann/closed.zarr/zarr.json")
        ann(lab, "sk.Mesh(1); attempt(lambda: sk.to_zarr(sk.ones(3), 'a.zarr'))", cwd=group)
        assert not (seen := lab.shell(BOB, f"grep -rls Atlantis {group}")), f"Bob has read {seen}"


@case("promise", seconds=60)
def closed_member_of_a_common_store_stays_listed():
    """Ann has listed it herself, and her later writes neither hide it nor are refused."""
    with Lab() as lab:
        group = lab.group_folder("project")
        code = "import zarr; data(1, np).to_zarr('.', mode='a'); os.chmod('sst', 0o700)\n"
        code += "sk.Mesh(1); sk.to_zarr(sk.ones(3), 'a'); sk.to_zarr(sk.ones(3), '.', 'b')\n"
        ann(lab, code + "assert set(zarr.open_consolidated('.')) == {'a', 'b', 'sst'}", cwd=group)


@case("promise", seconds=60)
def group_that_is_left_in_a_folder_like_tmp_stops_nobody():
    with Lab() as lab:
        plant_a_group(lab, scratch := folder_of(0, "scratch", 0o1777))
        code = "sk.Mesh(1); data(1).to_zarr('a.zarr', mode='w'); sk.to_zarr(sk.ones(3), 'b.zarr')"
        ann(lab, code, cwd=scratch)


if __name__ == "__main__":
    main()
