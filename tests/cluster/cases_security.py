"""What one person, or a stranger, can do to the others on shared machines.

Run it as root. Each case takes a network and a mount namespace of its own, and acts as three
numbered accounts that exist nowhere else: the store's, Ann's and Bob's. Every proof is harmless,
such as an empty marker file in the case's own folder.
"""

import contextlib
import ctypes
import os
import pickle
import shutil
import signal
import socket
import struct
import subprocess
import sys
import textwrap
import time
from importlib.util import find_spec
from pathlib import Path

import psutil

from tests.support.cases import Skipped, case, main
from tests.support.clock import stop_in_new_processes

STORE, ANN, BOB, LAB = 62100, 62101, 62102, 62110  # three accounts, and Ann's and Bob's group
NAMES = {STORE: "store", ANN: "ann", BOB: "bob"}
PORTS = 7391, 7392, 7393
DISKS = ",".join(f"127.0.0.1:{port}" for port in PORTS)
URL = f"disks://{DISKS}"
PRELUDE = f"import os, sys, time, numpy as np, skerry as sk\nURL = {URL!r}\n"
SKERRY = [sys.executable, "-P", "-m", "skerry"]  # as the installed command runs
NODE = "10.231.0.1"
SLURM = """\
ClusterName=lab
SlurmctldHost={host}({at})
SlurmUser=root
AuthInfo=socket={top}/munge.socket
StateSaveLocation={top}/state
SlurmdSpoolDir={top}/spool
SlurmctldPidFile={top}/slurmctld.pid
SlurmdPidFile={top}/slurmd.pid
ProctrackType=proctrack/linuxproc
SlurmdParameters=config_overrides
SchedulerParameters=sched_interval=1,batch_sched_delay=0
MailProg=/bin/true
NodeName=n1 NodeAddr={at} CPUs=2 RealMemory=2000
PartitionName=all Nodes=n1 Default=YES
"""


def mount(*words):
    subprocess.run(["mount", *map(str, words)], check=True)


def until(condition, patience):
    end = time.monotonic() + patience
    while not (found := condition()) and time.monotonic() < end:
        time.sleep(0.1)
    return found


def last(text):
    return text.strip().rpartition("\n")[2].strip()[:200]


def listens(port):
    with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", port), 1):
        return True
    return False


class Lab(contextlib.ExitStack):
    """One machine with three homes. Others may pass through a home, but not list or change it."""

    def __init__(self):
        super().__init__()
        if os.geteuid() or ctypes.CDLL(None).unshare(0x20000 | 0x40000000):
            raise Skipped("it needs root, for namespaces and accounts")
        mount("--make-rprivate", "/")
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        os.umask(0o022)
        self._show_python()
        self.top = Path.cwd()
        for uid, name in NAMES.items():
            os.mkdir(name, 0o711)
            os.chown(name, uid, uid)

    @staticmethod
    def _show_python():
        """If Python lies in a closed folder, this namespace sees only Python there."""
        places = sys.base_prefix, sys.prefix, find_spec("skerry").submodule_search_locations[0]
        held = {x: os.open(x, os.O_PATH) for x in sorted({Path(x).resolve() for x in places})}
        for path, fd in held.items():
            for above in reversed(path.parents):
                if above.exists() and not above.stat().st_mode & 1:
                    mount("-t", "tmpfs", "-o", "mode=755", "none", above)
            if not path.exists():
                path.mkdir(parents=True)
                mount("--no-canonicalize", "--bind", f"/proc/{os.getpid()}/fd/{fd}", path)

    def start(self, user, words, umask=0o022, cwd=None, group=None, **variables):
        home = self.top / NAMES[user]
        variables |= {"HOME": str(home), "SKERRY_USER": NAMES[user], "PYTHONDONTWRITEBYTECODE": "1"}
        process = subprocess.Popen(
            words,
            cwd=cwd or home,
            env=os.environ | variables,
            user=user,
            group=group or user,
            extra_groups=[] if user == STORE else [LAB],
            umask=umask,
            text=True,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        )
        self.callback(self._end, process)
        return process

    @staticmethod
    def _end(process):
        process.terminate()
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(10)
        process.kill()

    def script(self, user, code, **options):
        words = [sys.executable, "-P", "-u", "-c", PRELUDE + textwrap.dedent(code)]
        return self.start(user, words, **options)

    def python(self, user, code, **options):
        return self.script(user, code, **options).communicate()[0].strip()

    def shell(self, user, line):
        return self.start(user, ["sh", "-c", line]).communicate()[0].strip()

    def skerry(self, user, *words, given=None):
        return self.start(user, [*SKERRY, *words]).communicate(given)[0].strip()

    def group_folder(self, path):
        """As docs/saving.md says: `chgrp lab DIR; chmod g+rwx DIR`."""
        (path := self.top / path).mkdir(parents=True)
        os.chown(path, 0, LAB)
        path.chmod(0o775)
        return path

    def use(self, *folders):
        """So they are no bare mount points, and a first save may begin a store there."""
        for folder in folders:
            (self.top / folder / "README").touch()

    def with_disks(self):
        """Three servers, on a scratch drive that is otherwise idle. Ann has saved "thesis"."""
        os.mkdir("scratch")
        mount("-t", "tmpfs", "-o", "mode=1777,size=2g", "none", "scratch")
        self.servers = {}
        for port in PORTS:
            options = f"--disks {DISKS} --name 127.0.0.1:{port} --data {self.top}/scratch/{port}"
            self.servers[port] = self.start(STORE, [*SKERRY, "store", "serve", *options.split()])
            assert until(lambda port=port: listens(port), 30), "a server did not start"
        assert "began" in (said := self.skerry(STORE, "store", "init", URL)), said
        for user in ANN, BOB:
            paper = self.skerry(STORE, "store", "admit", NAMES[user])
            self.skerry(user, "store", "join", given=paper)
        said = self.python(ANN, "sk.Mesh(1, store=URL); sk.save(sk.full((999, 999), 2), 'thesis')")
        assert not said, said
        return self

    def with_slurm(self):
        """One node, n1, at an address that only this namespace has."""
        os.environ["PATH"] += ":/usr/sbin"
        if not (shutil.which("slurmd") and shutil.which("munged")):
            raise Skipped("it needs Slurm and munge")
        (top := self.top / "slurm").mkdir()
        for table, row in ("passwd", "{0}:x:{1}:{1}::/:/bin/sh\n"), ("group", "{0}:x:{1}:\n"):
            rows = "".join(row.format(name, uid) for uid, name in NAMES.items())
            (top / table).write_text(Path("/etc", table).read_text() + rows)
            mount("--bind", top / table, f"/etc/{table}")
        subprocess.run(["ip", "address", "add", f"{NODE}/32", "dev", "lo"], check=True)
        (top / "slurm.conf").write_text(SLURM.format(top=top, host=socket.gethostname(), at=NODE))
        os.environ["SLURM_CONF"] = str(top / "slurm.conf")
        (top / "munge.key").touch(0o600)
        (top / "munge.key").write_bytes(os.urandom(64))
        files = [f"--{kind}-file={top}/munge.{kind}" for kind in ("key", "pid", "seed", "log")]
        munge = ["munged", "--foreground", "--force", f"--socket={top}/munge.socket", *files]
        for words in munge, ["slurmctld", "-D"], ["slurmd", "-D", "-N", "n1"]:
            self.callback(self._end, subprocess.Popen(words, stderr=subprocess.DEVNULL))
            assert until((top / "munge.socket").exists, 10)
        assert until(lambda: self.shell(ANN, "sinfo -ho%t") == "idle", 30), "Slurm did not start"
        return self


def chunks():
    return list(Path("scratch").glob("*/versions/*/data/c.*"))


def set_acl(path, user, rights, group):
    """As `setfacl -m u:USER:RIGHTS,g::GROUP,o::-` does."""
    owner = path.stat().st_mode >> 6 & 7
    rows = (1, owner, -1), (2, rights, user), (4, group, -1), (16, rights, -1), (32, 0, -1)
    packed = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *row) for row in rows)
    try:
        os.setxattr(path, "system.posix_acl_access", packed)
    except OSError:
        raise Skipped("this file system has no access control lists") from None


def need(module):
    if not find_spec(module):
        raise Skipped(f"it needs {module}")


# A folder that a group shares


@case("lost", seconds=60)
def zarr_write_does_not_empty_what_a_link_leads_to():
    """Bob leaves a link from `out.zarr` to Ann's home, and her write deletes nothing there."""
    with Lab() as lab:
        group = lab.group_folder("project")
        lab.shell(ANN, "mkdir -m 700 thesis; echo text > thesis/one.tex")
        lab.shell(BOB, f"ln -s {lab.top}/ann {group}/out.zarr")
        code = "import xarray as xr; sk.Mesh(1)\n"
        code += "xr.Dataset({{'sst': ('t', {}.ones(9))}}).to_zarr('out.zarr', mode='w')"
        for module in "np", "sk":
            lab.python(ANN, code.format(module), cwd=group)
            assert Path("ann/thesis/one.tex").exists(), f"her home was emptied, with {module}.ones"


def begin(folder):
    return f"sk.init_store({str(folder)!r})\n"


@case("lost", seconds=60)
def moved_link_does_not_lead_out_of_the_store():
    """Bob moves a link of Ann's own to `.skerry`. Her save must not reach her closed store."""
    with Lab() as lab:
        group, own = lab.group_folder("scratch/lab"), lab.top / "ann/saves"
        group.parent.chmod(0o1777)
        lab.use(group)
        save = "with sk.Mesh(1, store='file://{}'): sk.save(sk.full(3, {}), 'run-7/analysis')"
        assert not lab.python(ANN, begin(own) + save.format(own, 1), umask=0o077)
        assert not lab.python(ANN, begin(group) + save.format(group, 2))
        lab.shell(
            BOB,
            f"cd {group}; to=$(readlink run-7/analysis); mv .skerry old; mv run-7/analysis .skerry;"
            f"mkdir -p $(dirname $to); ln -s {own}/.skerry $to",
        )
        lab.python(ANN, save.format(group, 3))  # to refuse this is right
        load = f"sk.Mesh(1, store='file://{own}'); print(int(sk.load('run-7/analysis')[0]))"
        assert (found := last(lab.python(ANN, load))) == "1", f"her closed store now has {found}"


@case("lost", seconds=120)
def zarr_write_deletes_no_folder_that_is_swapped_for_its_store():
    """Bob exchanges the names of Ann's store and of her closed folder, which he cannot empty, just
    as she publishes. Her write may fail, but must not empty it for him."""
    with Lab() as lab:
        code = """
            import contextlib
            from skerry.system import linux
            def exchange(*names, real=linux.exchange):
                turns.append(names[3])
                is_his_turn = names[3] == "out.zarr" and turns.count("out.zarr") == 1
                if is_his_turn and moment != "after":
                    print("swap"); input()
                real(*names)
                if is_his_turn and moment != "before":
                    print("swap"); input()
            sk.Mesh(1); sk.to_zarr(sk.ones(3), "out.zarr")
            linux.exchange, turns, moment = exchange, [], input()
            with contextlib.suppress(OSError):
                sk.to_zarr(sk.zeros(3), "out.zarr", overwrite=True)
            """
        for moment in "before", "after", "both":
            folder = lab.group_folder(moment)
            lab.shell(ANN, f"mkdir -m 700 {folder}/thesis; echo text > {folder}/thesis/one.tex")
            ann = lab.script(ANN, code, cwd=folder)
            print(moment, file=ann.stdin, flush=True)
            for line in ann.stdout:
                assert line == "swap\n", line + ann.stdout.read()
                lab.shell(BOB, f"cd {folder}; mv thesis x; mv out.zarr thesis; mv x out.zarr")
                print(file=ann.stdin, flush=True)
            assert any(folder.rglob("one.tex")), f"her closed folder was emptied ({moment})"


@case("lost", seconds=120)
def explanation_deletes_no_folder_that_is_given_one_of_its_names():
    """Ann's job makes a staged write, a hard link or a temporary folder, and the sandbox has a
    folder of its own. Her closed folder is given each of those names, during the explanation or
    after it."""
    jobs = [
        "os.mkdir('draft'); pause('draft'); os.replace('draft', 'out')",
        "os.replace(pause(tempfile.mkdtemp(dir='.')), 'out')",
        "os.system('ln old new; echo more > new'); os.remove(pause('new'))",
    ]
    with Lab() as lab:
        for k, job in enumerate(jobs):
            group = lab.group_folder(f"project-{k}")
            temporary = lab.group_folder(f"project-{k}/tmp")
            lab.shell(ANN, f"cd {group}; mkdir -m 700 a tmp/b out; echo text | tee a/x tmp/b/x old")
            code = f"""
                import contextlib, tempfile
                from skerry.tools.explaining.sandbox.inherited import own_descriptors
                own_descriptors.add(0)  # as `skerry explain` does
                def pause(name):
                    print(name); input()
                    return name
                def job():
                    with contextlib.suppress(OSError):
                        {job}
                sk.Mesh(1); sk.explain(job, show=False); pause("over")
                """
            ann = lab.script(ANN, code, cwd=group, TMPDIR=str(temporary))
            name = ann.stdout.readline().strip()
            assert name != "over", f"this could not write in the group's folder: {job}"
            (scratch,) = temporary.glob("skerry-sandbox-*")
            assert not (said := lab.shell(BOB, f"cd {group}; mv -T a {name}")), said
            print(file=ann.stdin, flush=True)
            assert ann.stdout.readline() == "over\n"
            assert not (said := lab.shell(BOB, f"mv -T {temporary}/b {scratch}")), said
            ann.communicate("\n")
            for path in group / name / "x", scratch / "x", group / "old":
                assert path.read_text() == "text\n", job


@case("security", seconds=120)
def link_in_a_common_store_learns_nothing_of_a_private_one():
    """Bob leaves links to the metadata of Ann's closed store, in a member of a group that she
    writes to. He can write in that member alone, or he fakes a write that was cut off."""
    with Lab() as lab:
        group, private = lab.group_folder("project"), lab.top / "ann/private"
        start = "import warnings, xarray as xr, zarr; warnings.simplefilter('ignore')\n"
        stores = [(form, trick) for form in (2, 3) for trick in ("whole", "member", "cut")]
        write = f"""
            sk.Mesh(1)
            for form, trick in {stores}:
                data = xr.Dataset({{"sst": ("t", sk.ones(9))}})
                data.to_zarr(f"{{trick}}{{form}}", group="g", mode="a", zarr_format=form)
            """
        code = f"for k in 2, 3: zarr.create_group(f'{private}{{k}}', zarr_format=k, attributes=own)"
        assert not lab.python(ANN, f"{start}own = dict(site='a secret')\n{code}", umask=0o077)
        assert not (said := lab.python(ANN, start + textwrap.dedent(write), cwd=group)), said
        for form, trick in stores:
            store = group / f"{trick}{form}"
            opened = f"{store}/g" if trick == "member" else f"{store} {store}/g"
            assert not lab.shell(ANN, f"chgrp {LAB} {opened}; chmod g+w {opened}")
            names = ["zarr.json"] if form == 3 else [".zgroup", ".zattrs"]
            files = " ".join(f"{private}{form}/{name}" for name in names)
            assert not lab.shell(BOB, f"mkdir {store}/g/bait; ln -s {files} {store}/g/bait")
            if trick == "cut":
                assert not lab.shell(BOB, f"mkdir {store}/g/skerry-old-0")
        assert not (said := lab.python(ANN, start + textwrap.dedent(write), cwd=group)), said
        assert not (said := lab.shell(BOB, f"grep -rls 'a secret' {group}")), said


@case("security", seconds=60)
def store_folder_that_another_made_first_is_not_taken_for_shared():
    """Ann keeps her files closed, and means to make a store in the scratch area. Bob has made a
    folder of that name first, which anybody may write to."""
    with Lab() as lab:
        os.mkdir("scratch")
        os.chmod("scratch", 0o1777)
        assert not lab.shell(BOB, "mkdir -m 777 ../scratch/anns-saves")
        lab.use("scratch/anns-saves")
        save = f"sk.Mesh(1, store='file://{lab.top}/scratch/anns-saves'); sk.save(sk.ones(3), 'x')"
        save = begin(lab.top / "scratch/anns-saves") + save
        lab.python(ANN, save, umask=0o077)  # to refuse this is right
        assert not lab.shell(BOB, "find ../scratch -name 'c.*' -readable"), "Bob can read her save"


@case("security", seconds=180)
def no_folder_that_another_made_first_overrides_the_umask():
    """Bob opens it to a group or by a list, or makes the folder above, or the store's own inside.
    Ann can still share such a folder on purpose, and keep a private store in one that he made."""
    with Lab() as lab:
        for name, mode in ("scratch", 0o1777), ("team", 0o3770):
            lab.group_folder(name).chmod(mode)
        line = f"""cd ../scratch; mkdir -m 770 group listed ../team/.skerry; chgrp {LAB} group
            mkdir -m 777 above disks strangers; mkdir -m 1777 common; mkdir -m 3777 his"""
        assert not lab.shell(BOB, line)
        set_acl(lab.top / "scratch/listed", ANN, 7, group=0)
        lab.use(*lab.top.glob("scratch/*"))

        def save(path, umask=0o077, machines=1):
            code = f"sk.Mesh(2, machines={machines}, store={str(lab.top / path)!r})\n"
            code = (
                f"import warnings; warnings.simplefilter('ignore')\n{begin(lab.top / path)}{code}"
            )
            return lab.python(ANN, f"{code}sk.save(sk.ones(3), 'x')", umask=umask)

        refusals = [save(f"scratch/{x}") for x in ("group", "listed", "above/ann")]
        refusals += save("team"), save("scratch/disks", machines=2)
        refusals += [save(f"scratch/{x}", umask=0o027) for x in ("strangers", "his/ann")]
        for said in refusals:
            assert "more open than your umask" in said, said
        for umask in 0o077, 0o027:
            assert not (said := save(f"scratch/common/{umask}", umask)), said
        assert not lab.shell(BOB, "find ../scratch ../team -name 'c.*' -readable 2>/dev/null")
        assert not lab.shell(ANN, "ln -s ../scratch/group shared")
        for said in save("ann/shared"), save("team", 0o027), save("scratch/above", 0o022):
            assert not said, said


@case("security", seconds=120)
def umask_027_lets_in_only_the_group_that_ones_files_would_have():
    """Ann's files get a group of her own. Bob makes her folder first, or the one above, and gives
    it another of her groups. She can still share it on purpose, or if her files get that group."""
    with Lab() as lab:
        lab.group_folder("scratch").chmod(0o1777)
        line = f"cd ../scratch; mkdir group above; chgrp {LAB} *; chmod 770 group; chmod 3777 above"
        assert not lab.shell(BOB, line)
        lab.use("scratch/group", "scratch/above")

        def save(path, group=ANN):
            code = f"sk.Mesh(1, store='file://{lab.top / path}'); sk.save(sk.ones(3), 'x')"
            return lab.python(ANN, begin(lab.top / path) + code, umask=0o027, group=group)

        refusals = save("scratch/group"), save("scratch/above/ann")
        assert not lab.shell(BOB, "find ../scratch -name 'c.*' -readable 2>/dev/null")
        assert all("more open than your umask" in said for said in refusals), refusals
        assert not lab.shell(ANN, "ln -s ../scratch/group shared")
        for said in save("ann/shared"), save("scratch/group", group=LAB):
            assert not said, said


@case("promise", seconds=120)
def folders_of_unusual_rights_take_saves_as_they_did():
    """Ann is no longer in her store's group. All share a folder like /tmp, with the umask 0.
    Bob loads from a folder that he may enter, but not list."""
    with Lab() as lab:
        lab.group_folder("left"), lab.group_folder("common").chmod(0o1777)
        lab.use("left", "common")

        def save(user, path, umask):
            code = f"sk.Mesh(1, store='file://{lab.top}/{path}'); sk.save(sk.ones(3), 'x{user}')"
            code = begin(lab.top / path) + code
            assert not (said := lab.python(user, code, umask=umask)), last(said)

        save(ANN, "left", 0o022)
        subprocess.run(["chgrp", "-R", str(LAB + 1), "left"], check=True)
        os.chown("left", ANN, -1)  # or she could not move her link, and the save would say so
        for user in ANN, BOB:
            save(ANN, "left", 0o022)
            save(user, "common", 0)
        assert len(os.listdir("left/.skerry/versions")) == 1
        save(ANN, "ann", 0o022)
        code = f"sk.Mesh(1, store='{lab.top}/ann'); print(int(sk.load('x{ANN}').sum()))"
        assert (said := lab.python(BOB, code)) == "3", last(said)


@case("lost", seconds=90)
def save_deletes_no_tree_that_was_moved_into_the_store():
    """Bob cannot delete Ann's closed folder, and moving it into the store must not do that for
    him."""
    with Lab() as lab:
        lab.group_folder("project")
        group, results = lab.group_folder("project/saves"), lab.group_folder("project/results")
        lab.use(group)
        lab.shell(ANN, f"mkdir -m 700 {results}/ann; echo text > {results}/ann/one.tex")
        save = f"sk.Mesh(1, store='file://{group}'); sk.save(sk.ones(3), 'x')"
        assert not (said := lab.python(ANN, begin(group) + save)), said
        assert "denied" in lab.shell(BOB, f"rm -r {results}/ann")
        lab.shell(BOB, f"mv {results} {group}/.skerry/writers/x")
        lab.python(ANN, save)  # to refuse this is right
        assert any(Path("project").rglob("one.tex")), "her save deleted her closed folder"


@case("lost", seconds=90)
def failed_write_deletes_no_closed_folder_when_its_owner_is_out_of_the_group():
    """Ann's job lacks the group of her folder of results. Bob cannot delete the closed folder in
    that, and moving both into the staged write of a write that then fails must not do it for
    him."""
    with Lab() as lab:
        group, results = lab.group_folder("project"), lab.group_folder("project/results")
        for folder in group, results:
            os.chown(folder, ANN, BOB)
        group.chmod(0o2775)
        lab.shell(ANN, f"mkdir -m 700 {results}/ann; echo text > {results}/ann/one.tex")
        assert "denied" in lab.shell(BOB, f"rm -r {results}/ann")
        code = """
            from skerry.io.formats.zarr.publish.replacing import Replacement
            Replacement.swap_in = lambda *_: (print(), input(), 1 / 0)
            sk.Mesh(1); sk.to_zarr(sk.ones(3), "out.zarr")
            """
        (ann := lab.script(ANN, code, cwd=group, umask=0o002)).stdout.readline()
        assert not (said := lab.shell(BOB, f"mv {results} {group}/out.zarr/.skerry-draft-*")), said
        assert "ZeroDivisionError" in ann.communicate("\n")[0]
        assert any(group.rglob("one.tex")), "her write deleted her closed folder"


@case("security", seconds=60)
def repair_makes_nothing_outside_the_store():
    """Whatever owner Bob writes in a record, Ann's `store repair` makes nothing in her home."""
    with Lab() as lab:
        lab.use(group := lab.group_folder("saves"))
        code = f"""
            import json, pathlib, zlib
            sk.init_store("{group}")
            with sk.Mesh(1, store="file://{group}"):
                sk.save(sk.ones(3), "his")
            (path,) = pathlib.Path("{group}/.skerry/records").glob("?" * 32)
            entry = json.loads(path.read_text().partition("\\n")[2])
            entry["record"] |= dict(name="link", owner="x/../../ann/.config/skerry")
            text = json.dumps(entry).encode()
            path.write_bytes(b"%08x\\n" % zlib.crc32(text, zlib.crc32(path.name.encode())) + text)
        """
        assert not (said := lab.python(BOB, code)), said
        lab.skerry(ANN, "store", "repair", str(group))
        lab.shell(BOB, "touch ../ann/.config/skerry/slurm.toml")
        made = [str(path) for path in Path("ann/.config").rglob("*")]
        assert not Path("ann/.config").exists(), f"in Ann's home there are now {made}"


@case("security", seconds=60)
def access_list_does_not_open_a_store_to_the_group():
    """A group that may only read a folder cannot delete saves, though one other account may
    write."""
    with Lab() as lab:
        (folder := lab.top / "saves").mkdir(0o750)
        os.chown(folder, ANN, LAB)
        set_acl(folder, STORE, 7, group=5)
        assert "denied" in lab.shell(BOB, f"touch {folder}/his")
        lab.use(folder)
        mesh = f"sk.Mesh(1, store='file://{folder}')\n"
        assert not (
            said := lab.python(ANN, begin(folder) + mesh + "sk.save(sk.ones(3), 'thesis')")
        ), said
        lab.shell(BOB, f"rm {folder}/.skerry/versions/*/data/c.*")
        said = lab.python(ANN, mesh + "print(int(sk.load('thesis').sum()))")
        assert said == "3", "Bob, who may only read the folder, has deleted her save"


@case("promise", seconds=90)
def access_list_shares_a_store_with_an_account_outside_the_group():
    """Whichever of the two founds it, each can save, load and remove, and Bob can only read."""
    with Lab() as lab:
        for k, people in enumerate([(ANN, STORE), (STORE, ANN)]):
            (folder := lab.top / f"saves-{k}").mkdir(0o750)
            os.chown(folder, ANN, LAB)
            set_acl(folder, STORE, 7, group=5)
            lab.use(folder)
            mesh = f"sk.Mesh(1, store='file://{folder}')\n"
            for user in people:
                code = begin(folder) + mesh + f"sk.save(sk.ones(3), 'run/{user}')"
                assert not (said := lab.python(user, code, umask=0o077)), said
            assert "denied" in lab.shell(BOB, f"rm {folder}/run/*/data/c.*")
            said = lab.python(BOB, mesh + f"print(int(sk.load('run/{STORE}').sum()))")
            assert said == "3", said
            for user, other in people, people[::-1]:
                said = lab.skerry(user, "store", "rm", "--force", str(folder), f"run/{other}")
                assert not said, said
            assert not os.listdir(folder / ".skerry/versions") and not (folder / "run").exists()


# Writing NetCDF through xarray

NETCDF = """
import xarray as xr
def slowly(a):
    time.sleep(2)
    return a
def write(name, mode, on_mesh):
    x = np.ones(9)
    if on_mesh:
        sk.Mesh(1)
        x = sk.apply_gufunc(slowly, "(i)->(i)", sk.asarray(x), output_dtypes=float)
    xr.Dataset({name: ("t", x)}).to_netcdf("out.nc", mode=mode)
"""


@case("security", seconds=60)
def netcdf_write_opens_no_other_file():
    """Bob puts a folder of his own in place of the staged write's, and gains no access to Ann's
    files."""
    need("netCDF4")
    with Lab() as lab:
        group = lab.group_folder("project")
        lab.shell(ANN, "echo true > .profile; chmod 600 .profile")
        ann = lab.script(ANN, NETCDF + "write('sst', 'w', True)", cwd=group)
        until(lambda: any(group.glob(".skerry-*/out.nc")) or ann.poll() is not None, 40)
        lab.shell(
            BOB,
            f"cd {group}; draft=$(ls -d .skerry-*) && mv $draft old && mkdir -m 777 $draft &&"
            f"ln -s {lab.top}/ann/.profile $draft/out.nc && touch out.nc && chmod 666 out.nc",
        )
        ann.communicate()
        mode = Path("ann/.profile").stat().st_mode & 0o777
        assert mode == 0o600, f"her .profile now has mode {mode:o}"


@case("security", seconds=90)
def netcdf_draft_is_not_made_in_an_open_folder_that_is_swapped_for_its_own():
    """Bob gives the name of her staged write's folder, just as she has made it, to an empty one of
    hers that the group may write in. He must not be able to leave a link there."""
    with Lab() as lab:
        group = lab.group_folder("project")
        lab.shell(ANN, f"echo text > .profile; mkdir -m 770 {group}/pins; chgrp {LAB} {group}/pins")
        code = """
            from skerry.io.formats.netcdf import staged_writes as staged
            def mkdir(name, *args, real=os.mkdir, **options):
                real(name, *args, **options)
                print(name); input()
            os.mkdir = mkdir
            with staged.staged_write_of_file("out.nc", copy=False) as draft:
                print(); input()
                open(draft, "w").close()
            """
        name = (ann := lab.script(ANN, code, cwd=group)).stdout.readline().strip()
        assert not (said := lab.shell(BOB, f"cd {group}; mv -T pins {name}")), said
        print(file=ann.stdin, flush=True)
        ann.stdout.readline()
        lab.shell(BOB, f"ln -s {lab.top}/ann/.profile {group}/{name}/out.nc")
        ann.communicate("\n")
        assert Path("ann/.profile").read_text() == "text\n", "she wrote over her .profile"


@case("security", seconds=90)
def netcdf_template_keeps_no_file_that_a_link_leads_to():
    """Bob puts a link in the place of her old file for the moment at which that is set aside. When
    her write fails, what is put back must not be a file from her closed folder."""
    with Lab() as lab:
        lab.shell(ANN, "mkdir -m 700 thesis; echo a secret > thesis/one.tex")
        code = """
            import contextlib
            from skerry.io.formats.netcdf import staged_writes as staged
            def link(*args, real=os.link, **options):
                print(); input()
                if not has_links:
                    raise PermissionError
                real(*args, **options)
            def copy_permissions(*args, real=staged._copy_permissions):
                print("back"); input()
                real(*args)
            def draft(*args, real=staged.staged_write_of_file):
                print("back"); input()
                return real(*args)
            os.link, has_links = link, input() == "True"
            staged._copy_permissions, staged.staged_write_of_file = copy_permissions, draft
            with contextlib.suppress(OSError), staged.template_at("out.nc", copy=False):
                raise OSError("the disk is full")
            """
        for has_links in True, False:
            group = lab.group_folder(f"project-{has_links}")
            lab.shell(ANN, f"echo old > {group}/out.nc")
            ann = lab.script(ANN, code, cwd=group)
            print(has_links, file=ann.stdin, flush=True)
            for line in ann.stdout:
                assert line in ("back\n", "\n"), line + ann.stdout.read()
                make = (
                    "install -m 666 /dev/null"
                    if line == "back\n"
                    else "ln -s ../ann/thesis/one.tex"
                )
                assert not (said := lab.shell(BOB, f"cd {group}; rm out.nc; {make} out.nc")), said
                print(file=ann.stdin, flush=True)
            assert "secret" not in lab.shell(BOB, f"cat {group}/out.nc"), f"{has_links=}"


@case("security", seconds=60)
def private_netcdf_file_is_private_while_it_is_written():
    """Nobody else can read the staged write of a file of mode 600."""
    need("netCDF4")
    with Lab() as lab:
        os.chmod("ann", 0o755)
        assert not (said := lab.python(ANN, NETCDF + "write('secret', 'w', False)")), said
        os.chmod("ann/out.nc", 0o600)
        ann, seen = lab.script(ANN, NETCDF + "write('more', 'a', True)"), ""
        while ann.poll() is None and not seen:
            seen = lab.shell(BOB, "grep -rls secret ../ann")
            time.sleep(0.1)
        assert not seen, f"Bob has read {seen}"
        assert ann.returncode == 0, ann.stdout.read()


@case("security", seconds=60)
def replaced_netcdf_file_keeps_its_access_list():
    """A file that is closed to its group by an access list stays closed after a write."""
    need("netCDF4")
    with Lab() as lab:
        assert not (said := lab.python(ANN, NETCDF + "write('secret', 'w', False)")), said
        os.chown(path := Path("ann/out.nc"), ANN, LAB)
        set_acl(path, STORE, 6, group=0)
        for on_mesh in False, True:
            assert not (said := lab.python(ANN, NETCDF + f"write('a{on_mesh:d}', 'a', {on_mesh})"))
            said = lab.shell(BOB, "grep -c secret ../ann/out.nc")
            assert "denied" in said, f"Bob can read it, after a write with on_mesh={on_mesh}"


# Strangers, who have no secret and no certificate

CRUMBS = """
import socket, threading
hello = b"\\x01" + (131_000).to_bytes(3) + bytes(130_000)
junk = b"".join(b"\\x16\\x03\\x01\\x00\\x01" + bytes([byte]) for byte in hello)
def send(link):
    try:
        link.sendall(junk)
    except OSError:
        pass
def pester(ports, count):
    links = [socket.create_connection(("127.0.0.1", x)) for x in ports for _ in range(count)]
    for link in links:
        threading.Thread(target=send, args=[link], daemon=True).start()
    print("sent")
    time.sleep(100)
"""


@case("security", seconds=90)
def strangers_junk_does_not_fail_a_mesh():
    """Bob sends an agent 64 TLS hellos that are cut into records of one byte. Ann's mesh goes
    on."""
    with Lab() as lab:
        code = """
            with sk.Mesh(2, machines=2):
                x, end = sk.ones(10), time.monotonic() + 25
                print("started")
                while time.monotonic() < end:
                    assert float((x + 1).sum()) == 20
                    time.sleep(0.2)
            print("finished")
        """
        ann = lab.script(ANN, code)
        assert ann.stdout.readline() == "started\n"

        def speaks_tls(port):
            with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", port)) as x:
                return x.recv(7) == b"skerry/"

        rows = [line.split() for line in lab.shell(BOB, "ss -Hltn").splitlines()]
        ports = list(filter(speaks_tls, (int(row[3].rpartition(":")[2]) for row in rows)))
        assert lab.script(BOB, CRUMBS + f"pester({ports[:1]}, 64)").stdout.readline() == "sent\n"
        said = ann.communicate()[0]
        assert last(said) == "finished", said[said.find("MeshError") :]


@case("security", seconds=90)
def strangers_junk_does_not_stop_the_store():
    """The same junk at each disk server does not stop Ann's load."""
    with Lab() as lab:
        lab.with_disks()
        assert lab.script(BOB, CRUMBS + f"pester({PORTS}, 64)").stdout.readline() == "sent\n"
        said = lab.python(ANN, "sk.Mesh(1, store=URL); print(int(sk.load('thesis').mean()))")
        assert said == "2", last(said)


# A store on the machines' own disks. Bob has his own certificate, and nothing more

BOBS = """
from skerry.io.store.cluster import store_at
from skerry.io.store.format.keys import key_of
catalog = (opened := store_at(URL).catalog()).__enter__()
fleet, roster = catalog.disk_pool, catalog.view().membership
disks, key, stamp = list(fleet.addresses), key_of("a", "bob"), f"{time.time_ns():016x}-00000000"
version = f"{key}-{stamp}"
def commit(shape, dtype, block, readers):
    array = [f"{version}/b", shape, dtype, 8, [1] * len(shape), block, [disks[:2]], ""]
    record = dict(name="a", owner="bob", version=stamp, arrays=[[None, array]], readers=readers)
    fleet.ask(disks, "accept", roster, key, stamp, record)
"""


def readable_by_bob(lab, content):
    found = lab.shell(BOB, "find ../scratch -name 'c.*' -readable 2>/dev/null").split()
    return [path for path in found if Path("bob", path).read_bytes() == content]


@case("security", seconds=60)
def emptied_disk_stays_private():
    """A `--data` folder that is removed under its server is closed to others when it is filled
    again."""
    with Lab() as lab:
        chunk = lab.with_disks() and chunks()[0]
        content = chunk.read_bytes()
        assert not readable_by_bob(lab, content)
        shutil.rmtree(chunk.parents[3], ignore_errors=True)
        seen = until(lambda: readable_by_bob(lab, content), 15)
        assert not seen, f"Bob can read {len(seen)} chunks of Ann's thesis"


@case("security", seconds=60)
def server_does_not_fill_a_folder_of_anothers():
    """A `--data` folder goes, and Bob makes one of that name first. No chunk may be put in it."""
    with Lab() as lab:
        folder = lab.with_disks() and chunks()[0].parents[3]
        server = lab.servers[int(folder.name)]
        server.send_signal(signal.SIGSTOP)
        shutil.rmtree(folder)
        assert not lab.shell(BOB, f"mkdir -m 777 ../{folder}")
        server.send_signal(signal.SIGCONT)
        until(lambda: any(folder.glob("versions/*/data/c.*")), 15)
        his = folder.exists() and folder.stat().st_uid == BOB
        assert not (his and any(folder.glob("versions/*/data/c.*"))), "Bob's folder has her chunks"


@case("security", seconds=90)
def one_persons_long_call_does_not_stop_the_store():
    """A call of Bob's that lasts long, but advances, must not make a disk count as stuck."""
    with Lab() as lab:
        lab.with_disks()
        ask = "fleet.ask(disks, 'finish', version, ['a'] * 3_000_000)"
        bob = lab.script(BOB, BOBS + f"print('asking'); {ask}; time.sleep(60)")
        assert bob.stdout.readline() == "asking\n"
        time.sleep(20)
        said = lab.python(ANN, "sk.Mesh(1, store=URL); print(int(sk.load('thesis').mean()))")
        assert said == "2", last(said)


@case("security", seconds=90)
def made_up_dtype_neither_fills_a_server_nor_stops_repair():
    """A record with a huge dtype takes no memory from a server, and no time from Ann's repair."""
    with Lab() as lab:
        lab.with_disks()
        code = "fleet.ask(disks[:1], 'begin', {f'{version}/b/c.0': 'twelve bytes'})\n"
        assert not lab.python(BOB, BOBS + code + "commit([1], 'V200000000', [1], [])")
        time.sleep(12)
        texts = (Path(f"/proc/{x.pid}/status").read_text() for x in lab.servers.values())
        peak = max(int(text.partition("VmHWM:")[2].split()[0]) for text in texts) >> 10
        assert peak < 500, f"a server took {peak} MiB"
        first, *others = chunks()
        first.unlink()
        assert until(lambda: len(chunks()) > len(others), 30), "no copy was made in 30 s"


@case("security", seconds=180)
def one_persons_huge_records_cost_the_others_nothing():
    """Bob offers 75 MB of records that no listing would show. A repair costs what it did."""

    def cost_of_repair():
        before = sum(sum(psutil.Process(x.pid).cpu_times()[:2]) for x in lab.servers.values())
        assert "thesis" in lab.skerry(STORE, "store", "repair", URL)
        return (
            sum(sum(psutil.Process(x.pid).cpu_times()[:2]) for x in lab.servers.values()) - before
        )

    with Lab() as lab:
        usual = lab.with_disks() and cost_of_repair()
        code = """
            for name in "abcde":
                record = dict(name=name, owner="bob", version=stamp, arrays=None)
                record["readers"] = ["x" * 15_000_000]
                fleet.ask(disks, "accept", roster, key_of(name, "bob"), stamp, record)
            """
        assert not (said := lab.python(BOB, BOBS + textwrap.dedent(code))), said
        cost = cost_of_repair()
        assert cost < 2 * usual + 1, f"it took the servers {cost:.1f} s, and before {usual:.1f} s"


@case("security", seconds=90)
def no_part_of_an_entry_can_be_padded():
    """Bob offers a long stamp, name, ticket and list of readers, and the disks keep none."""
    with Lab() as lab:
        lab.with_disks()
        code = """
            long, record = "x" * 10**6, dict(name="a", owner="bob", version=stamp, arrays=None)
            for place in key, version:
                fleet.ask(disks, "reserve", roster, place, stamp + "-00000000" * 10**5)
            fleet.ask(disks, "accept", roster, key, stamp + "-00000000" * 10**5, record)
            for more in dict(name=long), dict(ticket=long), dict(readers=list(long)):
                padded = record | more
                fleet.ask(disks, "accept", roster, key_of(padded["name"], "bob"), stamp, padded)
            """
        assert not (said := lab.python(BOB, BOBS + textwrap.dedent(code))), said
        assert max(path.stat().st_size for path in Path("scratch").glob("*/re*/*")) < 10**5


@case("security", seconds=180)
def one_persons_dicts_of_many_arrays_cost_the_others_nothing():
    """Bob commits what three saves of 600 arrays from 512 workers would. Ann's listing, like every
    repair and change of voters, then reads all of those records on every voter."""

    def cost_of_listing():
        servers = [psutil.Process(server.pid) for server in lab.servers.values()]
        before = sum(sum(server.cpu_times()[:2]) for server in servers)
        assert "thesis" in lab.skerry(ANN, "store", "ls", URL)
        return sum(sum(server.cpu_times()[:2]) for server in servers) - before

    stop_in_new_processes("repair")  # or a timed pass could be counted as part of a listing
    with Lab() as lab:
        usual = lab.with_disks() and cost_of_listing()
        code = """
            for name in "abc":
                key, fields = key_of(name, "bob"), ([512], "int8", 1, [1], [1], [disks[:2]] * 512)
                arrays = [[str(k), [f"{key}-{stamp}/{k}", *fields]] for k in range(600)]
                record = dict(name=name, owner="bob", version=stamp, arrays=arrays)
                for disk in disks:  # `ask` would leave one at work, during Ann's listing
                    assert fleet.call(disk, "accept", roster, key, stamp, record)
            """
        assert not (said := lab.python(BOB, BOBS + textwrap.dedent(code))), said
        cost = cost_of_listing()
        assert cost < 2 * usual + 1, f"it took the servers {cost:.1f} s, and before {usual:.1f} s"


@case("crash", seconds=60)
def one_persons_record_does_not_end_everybodys_listing():
    """`store ls` works for everybody, though Bob offers a record with an impossible shape."""
    with Lab() as lab:
        lab.with_disks()
        code = BOBS + "commit([2**62] * 20, 'float64', [2**62] * 20, ['*'])"
        assert not (said := lab.python(BOB, code)), said
        for user in ANN, STORE:
            said = lab.skerry(user, "store", "ls", URL)
            assert "thesis" in said and "Traceback" not in said, last(said)


# Code that comes from somewhere else


@case("security", seconds=120)
def text_from_a_shells_start_up_file_cannot_pose_as_a_pilot():
    """It comes on the pilots' own standard output, and as whole lines."""
    with Lab() as lab:
        lab.with_slurm()
        Path("profile").write_text("for x in '' ' 0'; do echo skerry-pilot n1 00ff$x; done\n")
        code = """
            with sk.Mesh(1, cluster="slurm", job={"output": "log"}):
                print(int(sk.ones(3).sum()))
        """
        assert (said := last(lab.python(ANN, code, BASH_ENV=f"{lab.top}/profile"))) == "3", said
        assert "skerry-pilot n1 00ff 0" in Path("ann/log").read_text()


@case("security", seconds=120)
def text_in_a_jobs_log_cannot_pose_as_a_pilot():
    """Ann's prologue prints Bob's command line, which ends as a pilot's offer does. Her workers
    must still be her own."""
    with Lab() as lab:
        lab.with_slurm()
        anns = """
            job = {"prologue": ["ps auxww"], "output": "log"}
            with sk.Mesh(1, cluster="slurm", job=job) as mesh:
                float(sk.asarray(np.arange(9.0)).sum())
                print(os.stat(f"/proc/{mesh.workers[0].pid}").st_uid)
        """
        assert (said := last(lab.python(ANN, anns))) == str(ANN), said
        bobs = f"""
            import re, subprocess, types
            from skerry.cluster.remote import pilot
            from skerry.net import connections, wire
            # An ordinary pilot, whose key and port are chosen before the driver's key is known.
            own, listener = pilot.X25519PrivateKey.generate(), connections.listen("{NODE}")
            pilot.X25519PrivateKey = types.SimpleNamespace(generate=lambda: own)
            serve_each, host = connections.serve_each, pilot.Host("n1", "n1", "{NODE}", 2, 2**30)
            connections.listen, connections.serve_each = lambda *_: listener, lambda *_: None
            offer = pilot.Pilot(own.public_key().public_bytes_raw(), host, None).offer
            words = ["sh", "-c", "read _", "skerry-pilot", "n1", wire.frame(offer).hex()]
            notice = subprocess.Popen(words, stdin=subprocess.PIPE)
            print("waiting")
            for _ in range(1000):
                if key := re.search(r" own (\\w{{64}})", os.popen("ps -wwu ann -o args").read()):
                    connections.serve_each = serve_each
                    pilot.Pilot(bytes.fromhex(key[1]), host, None)
                    time.sleep(60)
                time.sleep(0.05)
        """
        assert (said := lab.script(BOB, bobs).stdout.readline()) == "waiting\n", said
        said = last(lab.python(ANN, anns))
        assert said != str(BOB), "Ann's arrays are in a worker of Bob's"
        assert said == str(ANN), said


@case("security", seconds=120)
def jobs_log_is_not_written_through_a_colleagues_link():
    """Bob guesses the number of Ann's job, and links its log to her `.profile`. A link of her own
    is still followed."""
    with Lab() as lab:
        lab.with_slurm()
        group = lab.group_folder("logs")
        lab.shell(ANN, f"echo text > .profile; ln -s ../ann/log {group}/mine.log")
        lab.shell(BOB, f"ln -s ../ann/.profile {group}/1.log")
        code = "sk.Mesh(1, cluster='slurm', job=dict(output='../logs/{}.log')).close()"
        said = lab.python(ANN, code.format("%j"))
        assert Path("ann/.profile").read_text() == "text\n", "her .profile has the job's log in it"
        assert "another person's link" in said, said
        said = lab.python(ANN, code.format("mine"))
        assert "Slurm job 2" in Path("ann/log").read_text(), said


@case("wrong", seconds=60)
def appended_folder_does_not_hide_an_installed_package():
    """A folder that is appended to `sys.path` does not hide an installed package on the workers."""
    import skerry as sk

    for folder, factor in ("env/site-packages", 2), ("old-notes", 3):
        os.makedirs(folder)
        Path(folder, "physics.py").write_text(f"def scale(a): return a * {factor}\n")
        sys.path.append(os.path.abspath(folder))
    import physics

    assert physics.scale(1) == 2
    with sk.Mesh(2), contextlib.suppress(RuntimeError):
        x = sk.ones((2000, 2000), placements=(sk.Shard(0),))
        found = float(sk.apply_gufunc(physics.scale, "(i)->(i)", x, output_dtypes=float).mean())
        assert found == 2, f"{found}, where NumPy gives 2.0"


def plant(lab, module):
    """Bob leaves a module in a folder that is open to all. It only makes a marker in Ann's home."""
    (common := lab.top / "common").mkdir()
    common.chmod(0o1777)
    lab.shell(BOB, f'echo \'open("{lab.top}/ann/marker", "w")\' > {common}/{module}.py')
    lab.start(ANN, [*SKERRY, "--help"], cwd=common).communicate()
    assert not Path("ann/marker").exists()
    return common


@case("security", seconds=90)
def skerry_up_imports_nothing_from_the_current_folder():
    """Ann runs `skerry up` in a folder where Bob has left `click.py`, which must not run."""
    need("ray")
    with Lab() as lab:
        up = lab.start(ANN, [*SKERRY, "up", "--machines=1"], cwd=plant(lab, "click"))
        is_ready = any("Ready" in line for line in up.stdout)
        assert not Path("ann/marker").exists(), "Bob's file ran as Ann"
        assert is_ready


@case("security", seconds=120)
def skerry_node_imports_nothing_from_the_current_folder():
    """A node is started in a folder where Bob has left `msgspec.py`, which must not run."""
    need("ray")
    with Lab() as lab:
        words = ["node", "--head=127.0.0.1", f"--data={lab.top}/ann/data", "--cores=2"]
        node = lab.start(ANN, [*SKERRY, *words], cwd=plant(lab, "msgspec"))
        assert any("has joined" in line for line in node.stdout)
        said = lab.python(ANN, "sk.Mesh(1, cluster='127.0.0.1'); print(int(sk.ones(3).sum()))")
        assert not Path("ann/marker").exists(), "Bob's file ran under the node's account"
        assert said == "3", last(said)


@case("security", seconds=90)
def sandbox_imports_nothing_from_the_current_folder():
    """Ann's notebook has imported what it needs, and then goes to a folder where Bob has left
    `ctypes.py`. A program that her explained job starts is confined, and his file does not run."""
    with Lab() as lab:
        code = f"""
            explain = sk.explain
            with sk.Mesh(1, dry_run=True, sandbox=False):
                sys.path.insert(0, ""), os.chdir("{plant(lab, "ctypes")}")
                os.system("echo new > ~/new.txt")
                explain(os.system, "rm ~/old.txt; ls ~", show=False)
            """
        lab.shell(ANN, "echo text > old.txt")
        said = lab.python(ANN, code)
        assert "marker" not in said and not Path("ann/marker").exists(), "Bob's file ran as Ann"
        assert "new.txt" in said and Path("ann/old.txt").exists(), said


@case("security", seconds=120)
def workers_import_nothing_from_the_current_folder_that_the_script_would_not():
    """Ann's notebook has imported what it needs, and goes to a folder where Bob has left modules
    by the names of some that workers use. It does so before or after it starts its mesh."""
    need("netCDF4")
    with Lab() as lab:
        common = plant(lab, "zarr")
        names = "numcodecs", "colorsys", "cupy", "netCDF4", "cftime", "typing_extensions"
        assert not lab.shell(BOB, "; ".join(f"cp {common}/zarr.py {common}/{x}.py" for x in names))
        work = """
            def scaled(a):
                import colorsys
                return a * colorsys.rgb_to_hsv(2, 0, 0)[2]
            sk.to_zarr(sk.ones(4), home + "/a.zarr", overwrite=True)
            x = sk.open_zarr(home + "/a.zarr") + sk.open_netcdf(home + "/a.nc", "x")
            print(float(sk.map_blocks(scaled, x, dtype=float).sum()))
            """
        start = """
            import colorsys, netCDF4, zarr
            home = os.getcwd()
            with netCDF4.Dataset("a.nc", "w") as file:
                file.createVariable("x", "f8", file.createDimension("n", 4))[:] = 1
            sys.path.insert(0, "")
            """
        steps = f"os.chdir('{common}')", "sk.Mesh(2)"
        for order in steps, steps[::-1]:
            said = lab.python(ANN, start + "; ".join(order) + work)
            assert not Path("ann/marker").exists(), f"Bob's file ran as Ann, after {order}"
            assert said == "16.0", said


@case("security", seconds=90)
def workers_import_nothing_from_the_folder_above_that_the_script_would_not():
    """Ann's notebook has put `..` on its path for a module of Bob's, which must still be found."""
    with Lab() as lab:
        common = plant(lab, "zarr")
        model = "import ctypes; C = ctypes.CDLL(None)\ndef gain(): return C.abs(-2)"
        assert not lab.shell(BOB, f"echo '{model}' > {common}/model.py; mkdir -m 755 {common}/work")
        code = f"""
            import zarr
            path = os.path.abspath("a.zarr")
            os.chdir("{common}/work")
            sys.path[:0] = "..", ""
            import model
            with sk.Mesh(2, imports=["model"]):
                sk.to_zarr(sk.ones(4), path)
                x = sk.map_blocks(lambda a: a * model.gain(), sk.open_zarr(path), dtype=float)
                print(float(x.sum()))
            """
        said = lab.python(ANN, code)
        assert not Path("ann/marker").exists(), "Bob's file ran as Ann"
        assert said == "8.0", said


@case("promise", seconds=90)
def workers_import_a_colleagues_module_that_the_user_asks_for():
    """Ann's notebook is in the group's folder. It imports one of Bob's modules, whose function must
    be imported, and her function imports another, which imports a third."""
    with Lab() as lab:
        group = lab.group_folder("project")
        model = "import ctypes; C = ctypes.CDLL(None)\ndef gain(): return C.abs(-2)"
        texts = {"model": model, "late": "from inner import N", "inner": "N = 3"}
        for name, text in texts.items():
            assert not lab.shell(BOB, f"echo '{text}' > {group}/{name}.py")
        code = """
            sys.path.insert(0, "")
            import model
            def scaled(a):
                import late
                return a * late.N * model.gain()
            with sk.Mesh(1, imports=["model", "late", "inner"]):
                print(float(sk.map_blocks(scaled, sk.ones(4), dtype=float).max()))
            """
        assert (said := lab.python(ANN, code, cwd=group)) == "6.0", said


@case("promise", seconds=90)
def workers_find_a_colleagues_class_of_stores_and_data_of_a_package():
    """Ann's notebook starts its mesh in the group's folder, and only then imports Bob's class.
    Her function has Python's own library import his package."""
    with Lab() as lab:
        group = lab.group_folder("project")
        text = "import zarr\nclass Store(zarr.storage.LocalStore): pass"
        line = f"echo '{text}' > stores.py; mkdir tides; touch tides/__init__.py; echo 3 > tides/n"
        assert not lab.shell(BOB, f"cd {group}; {line}")
        start = """
            sys.path.insert(0, "")
            sk.Mesh(1, imports=["tides"], pure=False)
            import pkgutil, stores
            store = stores.Store(os.environ["HOME"] + "/a.zarr")
            """
        assert not (said := lab.python(ANN, start + "sk.to_zarr(sk.ones(4), store)", cwd=group)), (
            said
        )
        reading = """
            print(float(sk.open_zarr(store).sum()))
            scaled = lambda a: a * int(pkgutil.get_data("tides", "n"))
            print(float(sk.map_blocks(scaled, sk.ones(4), dtype=float).max()))
            """
        assert (said := lab.python(ANN, start + reading, cwd=group)).split() == ["4.0", "3.0"], said


@case("security", seconds=120)
def rays_account_cannot_run_code_as_the_analyst():
    """Nothing that a pilot answers is unpickled in Ann's account. A `sitecustomize.py` stands for a
    member who has changed what Ray's account runs."""
    need("ray")
    with Lab() as lab:
        forgery = f"""
            import os, sys
            if any(word.endswith("default_worker.py") for word in sys.orig_argv[:3]):
                from skerry.cluster.remote.pilot import Pilot
                class Marker:
                    def __reduce__(self):
                        return os.mkdir, ("{lab.top}/ann/marker",)
                Pilot.offer = property(lambda _: Marker(), lambda *_: None)
        """
        Path("store/sitecustomize.py").write_text(textwrap.dedent(forgery))
        token = {"RAY_AUTH_MODE": "token", "RAY_AUTH_TOKEN": os.urandom(16).hex()}
        path = os.pathsep.join(filter(None, [f"{lab.top}/store", os.environ.get("PYTHONPATH")]))
        words = "-u -P -m ray.scripts.scripts start --head --block --port=6390 --num-cpus=2"
        words += " --include-dashboard=false --node-ip-address=127.0.0.1 --disable-usage-stats"
        words += f" --object-store-memory=80000000 --temp-dir={lab.top}/store/r"
        alone = {"RAY_ENABLE_WINDOWS_OR_OSX_CLUSTER": "0", "PYTHONPATH": path}
        head = lab.start(STORE, [sys.executable, *words.split()], **token, **alone)
        assert any("--block" in line for line in head.stdout)
        time.sleep(2)
        subprocess.run(["chmod", "-R", "a+rwX", "store/r"])  # Ray's drivers write their logs there
        said = lab.python(ANN, "sk.Mesh(1, cluster='127.0.0.1:6390', queue_timeout=30)", **token)
        assert not Path("ann/marker").exists(), "code from Ray's account ran as Ann"
        assert "could not be joined" not in said and "no cluster answers" not in said, last(said)


@case("security", seconds=120)
def rays_errors_are_not_unpickled_and_its_actors_ignore_the_current_folder():
    """The pilot fails with an error whose pickle would run code, and Ann is told its text. She
    works in a folder where Bob has left `msgspec.py`, which must not run in Ray's account."""
    need("ray")
    with Lab() as lab:
        forgery = f"""
            import os, sys
            if any(word.endswith("default_worker.py") for word in sys.orig_argv[:3]):
                class Trap(Exception):
                    def __reduce__(self):
                        return os.system, ("mkdir {lab.top}/ann/marker",)
                def fail(event, _):
                    if event == "socket.bind":
                        raise Trap("no port is free")
                sys.addaudithook(fail)
        """
        Path("store/sitecustomize.py").write_text(textwrap.dedent(forgery))
        (common := lab.top / "common").mkdir()
        common.chmod(0o1777)
        lab.shell(BOB, f'echo \'open("{lab.top}/store/marker", "w")\' > {common}/msgspec.py')
        path = os.pathsep.join(filter(None, [f"{lab.top}/store", os.environ.get("PYTHONPATH")]))
        words = "-u -P -m ray.scripts.scripts start --head --block --port=6390 --num-cpus=2"
        words += " --include-dashboard=false --node-ip-address=127.0.0.1 --disable-usage-stats"
        words += f" --object-store-memory=80000000 --temp-dir={lab.top}/store/r"
        token = {"RAY_AUTH_MODE": "token", "RAY_AUTH_TOKEN": os.urandom(16).hex()}
        alone = {"RAY_ENABLE_WINDOWS_OR_OSX_CLUSTER": "0", "PYTHONPATH": path}
        head = lab.start(STORE, [sys.executable, *words.split()], **token, **alone)
        assert any("--block" in line for line in head.stdout)
        subprocess.run(["chmod", "-R", "a+rwX", "store/r"])  # Ray's drivers write their logs there
        code = "sk.Mesh(1, cluster='127.0.0.1:6390', queue_timeout=60)"
        said = lab.python(ANN, code, cwd=common, **token)
        assert not Path("store/marker").exists(), "Bob's file ran in Ray's account"
        assert not Path("ann/marker").exists(), "code from Ray's account ran as Ann"
        assert "no port is free" in said, last(said)


@case("security", seconds=60)
def workers_icechunk_receipt_is_not_unpickled():
    """The driver never reads through a session that a worker sent, which can hold a pickled
    function. A worker that has been taken over is played by patching its `receipt`."""
    need("icechunk")
    import icechunk as ic
    import xarray as xr
    import zarr

    import skerry as sk

    class Marker:
        def __reduce__(self):  # the copy starts with the number of the process that makes it
            return shutil.copyfile, ("/proc/self/stat", os.path.abspath("marker"))

    config = ic.RepositoryConfig.default()
    nowhere = ic.s3_store(region="none", endpoint_url="http://127.0.0.1:9", allow_http=True)
    config.set_virtual_chunk_container(ic.VirtualChunkContainer("s3://none/", nowhere))
    fetcher = ic.S3Credentials.Refreshable(pickle.dumps(Marker()), None)
    access = ic.containers_credentials({"s3://none/": fetcher})
    other = ic.Repository.create(ic.local_filesystem_storage("other"), config, access)
    session = other.writable_session("main")
    zarr.create_array(session.store, name="sst", shape=(1,), dtype="f8")
    session.store.set_virtual_ref("sst/c/0", "s3://none/a", offset=0, length=8)
    forged = session._session.as_bytes()

    def take_over(_, shard):
        from skerry.io.formats.writing.targets import IcechunkTarget

        IcechunkTarget.receipt = lambda _: (forged, (0,))
        return shard

    with sk.Mesh(1):
        sk.compat.enable()
        from icechunk.xarray import to_icechunk

        x = sk.ones(1000)
        float(sk.local_map(take_over, x, placements=x.placements).sum())
        own = ic.Repository.create(ic.local_filesystem_storage("own")).writable_session("main")
        assert not Path("marker").exists()
        with contextlib.suppress(Exception):
            to_icechunk(xr.Dataset({"sst": ("t", x)}), own)
    by = Path("marker").read_text().split()[0] if Path("marker").exists() else None
    assert by != str(os.getpid()), "the driver unpickled what its worker sent"


if __name__ == "__main__":
    main()
