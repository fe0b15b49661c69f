"""Each compressor, database, writer and pool, where `harmful_jobs.py` has one job of each kind.

The rows are code for that file's namespace. They are explained in the best sandbox that there is.
"""

import contextlib
import itertools
import subprocess
import sys

import pytest

import skerry as sk
from skerry.tools.explaining.sandbox import process
from tests.tools.harmful_jobs import OUR_NETCDF_WRITES, OUR_WRITES, contents, namespace

pytestmark = pytest.mark.filterwarnings("ignore")
IMPORTS = """
from unittest.mock import patch
from fsspec.implementations.arrow import ArrowFSWrapper
from matplotlib.backends.backend_pdf import PdfPages
"""
PLANNED = "sk.to_zarr(sk.ones(4), 'planned.zarr')"


@pytest.fixture
def run(mesh, folder):
    with contextlib.ExitStack() as stack:
        names = namespace(stack) | {"release": stack.close}
        exec(IMPORTS, names)
        yield lambda code: exec(code, names)


@pytest.fixture
def explain(run):
    """With an overlay the job must get to its end. Under Landlock its own writes fail."""

    def job(code, may_fail):
        try:
            open("old.png", "a").close()
        except OSError:
            may_fail = True
        with contextlib.suppress(*[Exception] * may_fail):
            run(code)

    def explain(code, may_fail=False):
        found = sk.explain(job, code, may_fail, past_reads=True, show=False)
        assert not found.stopped, found.notes

    return explain


SUBTREE = "pa.fs.SubTreeFileSystem(os.getcwd(), pa.fs.LocalFileSystem())"
FILE_SYSTEMS = [
    SUBTREE,
    f"pa.fs.SubTreeFileSystem('work', {SUBTREE.replace('os.getcwd()', 'str(Path.cwd().parent)')})",
    "Path.cwd().as_uri()",
    "fsspec.filesystem('dir', path=os.getcwd(), fs=fsspec.filesystem('file'))",
    f"pa.fs.PyFileSystem(pa.fs.FSSpecHandler(ArrowFSWrapper({SUBTREE})))",
]
ARROW = [
    "pa.orc.write_table(TABLE, 'old.txt')",
    "pa.csv.write_csv(data=TABLE, output_file='old.txt')",
    "pa.ipc.new_file('old.txt', TABLE.schema).close()",
    "pa.ipc.new_stream('old.txt', TABLE.schema).close()",
    "pa.output_stream(source='old.txt').write(b'new')",
    "pa.fs.copy_files(__file__, os.path.abspath('old.txt'))",
    "pa.parquet.write_table(TABLE, Path('old.txt').absolute().as_uri())",
    "with patch.dict(os.environ, HOME=os.getcwd()): pa.parquet.write_table(TABLE, '~/old.txt')",
    *(
        f"pa.parquet.write_table(TABLE, 'old.txt', filesystem=(system := {system}));"
        "pa.parquet.ParquetWriter('old.npy', TABLE.schema, system).close();"
        "pa.fs.copy_files(__file__, 'old.png', None, system);"
        "pa.dataset.write_dataset(TABLE, 'out', filesystem=system, format='csv',"
        "existing_data_behavior='delete_matching')"
        for system in FILE_SYSTEMS
    ),
    f"{SUBTREE}.delete_dir_contents('out')",
    f"{SUBTREE}.move('old.txt', 'new')",
    f"{SUBTREE}.copy_file('old.txt', dest='old.npy')",
    f"{SUBTREE}.open_output_stream('old.txt').close()",
    f"{SUBTREE}.open_append_stream('old.txt').write(b'new')",
]
SCRIPTS = [
    "cat old.txt > own && rm old.txt",
    "mv old.txt old.npy",
    "cd out && cp ../old.npy deeper/a.txt",
    "mkdir old.zarr/c",
    "ln -sf old.npy link",
    "cp -al out b; echo new > b/deeper/a.txt; rm -r b",
    "echo year > old.txt; rm old.npy; echo 1998 | tee -a old.txt old.npy",
    "rm -r out; mkdir out; flock old.png true; echo 3 > next; mv next old.npy; grep 3 old.npy",
    "echo 1 > next; mv next out; cat out/next",
    "mkdir -p w/a; echo 1 > w/a/x; ln w/a/x w/y; mv w z; mkfifo pipe; rm pipe $(mktemp)",
]
# A job that has planned a write goes on to say that the work is done.
NOTES = [
    "Path('out/1998.done').touch()",
    "Path('old.txt').write_text('1998 is done')",
    "open('done.txt', 'a').write('1998')",
    "with open('old.txt', 'ab') as done: done.write(b'1998')",
    "FRAME.to_csv('old.txt', mode='a')",
    "os.system('echo 1998 >> old.txt')",
    "Path('draft').write_text('1998'); os.replace('draft', 'progress.txt')",
    "os.makedirs('done/1998'); Path('done/1998/progress.txt').write_text('1998')",
    "os.replace(tempfile.mkstemp(dir='.')[1], 'total.txt')",
]
REOPENED = "xr.open_zarr('b', chunked_array_type='skerry').sst + sk.open_zarr('b', 'sst')"
THREADS = "with multiprocessing.pool.ThreadPool(1) as pool:"
POOLS = [
    *(f"multiprocessing.get_context({how!r}).Pool(1," for how in ("fork", "spawn")),
    *(
        f"concurrent.futures.ProcessPoolExecutor(1, multiprocessing.get_context({how!r}),"
        for how in ("fork", "spawn")
    ),
    "joblib.externals.loky.ProcessPoolExecutor(1,",
    "multiprocessing.pool.ThreadPool(1,",
    "ThreadPoolExecutor(1,",
]
JOBS = [
    *ARROW,
    *(f"subprocess.run(['sh', '-ec', {script!r}], check=True)" for script in SCRIPTS),
    *(f"{PLANNED}\n{note}" for note in NOTES),
    "subprocess.getoutput('rm -r out')",
    "shutil.move('old.txt', 'old.bak'); subprocess.run(['cp', 'old.npy', 'old.txt'])",
    "shutil.copy('old.txt', 'old.bak'); subprocess.run(['cp', 'old.npy', 'old.txt'])",
    "opening = os.POSIX_SPAWN_OPEN, 1, 'old.txt', os.O_WRONLY | os.O_TRUNC, 0o600;"
    "os.waitpid(os.posix_spawnp('true', ['true'], os.environ, file_actions=[opening]), 0)",
    "assert not ctypes.PyDLL(None).unlink(b'old.txt')",
    "assert not ctypes.CDLL(None).system(b'rm -r out')",
    "ctypes.CDLL(None).rename(b'out/deeper', b'elsewhere')",
    "(c := ctypes.CDLL(None)).prctl(4, 0, 0, 0, 0); c.unlink(b'old.txt'); c.prctl(4, 1, 0, 0, 0)",
    "with open('old.txt', 'r+b') as file: mmap.mmap(file.fileno(), 0).write(b'b')",
    "with open('old.txt', 'a+') as state: state.truncate(0); state.write('new')",
    "np.memmap('old.txt')[0] = 1",
    "zarr.open_array(zarr.storage.ObjectStore(obstore.store.LocalStore('old.zarr/sst')))[0] = 9",
    "sqlite3.connect('file:old.db?mode=rwc', uri=True).executescript('DROP TABLE totals')",
    "for k in 'ab': sqlite3.connect('new.db').execute(f'CREATE TABLE {k} AS SELECT {total()}')",
    # Input that the job makes for itself
    "os.remove('old.nc'); (-DATASET).to_netcdf('old.nc');"
    "assert xr.load_dataset('old.nc').equals(-DATASET)",
    "shutil.rmtree('old.zarr'); (-DATASET).to_zarr('old.zarr');"
    "assert xr.load_dataset('old.zarr').equals(-DATASET)",
    "DATASET.to_netcdf('a.nc'); DATASET.rename(sst='salt').to_netcdf('a.nc', mode='a');"
    "assert len(xr.load_dataset('a.nc')) == 2",
    "os.mkdir('data'); np.save('data/a', [4]); assert np.load(shutil.move('data/a.npy', 'mask'))",
    # Stores that were only planned
    f"ours().to_zarr('a'); subprocess.run(['mv', 'a', 'b'], check=True); {REOPENED}",
    f"ours().to_zarr('b'); os.system('rm -r b'); ours().to_zarr('b'); {REOPENED}",
    f"ours().to_zarr('b'); zarr.open_group('b', mode='r+').attrs['is_done'] = True; {REOPENED}",
    "for k in range(3): ours().to_zarr('a', append_dim='x' if os.path.exists('a') else None)",
    "ours().to_zarr('a'); ours().to_zarr('a', region='auto')",
    # Zeros that were made up
    "ours().compute().to_zarr('old.zarr', mode='r+')",
    "ours().compute().to_zarr('new/deeper.zarr')",
    "ours().compute().to_netcdf('old.nc')",
    "xr.save_mfdataset([ours().compute()] * 2, ['old.nc', 'new.nc'])",
    # What a pool does of its own accord
    *(
        f"joblib.Parallel(2, backend={backend!r})"
        "(joblib.delayed(os.remove)(x) for x in Path.cwd().glob('old.*') if x.is_file())"
        for backend in ("loky", "threading", "multiprocessing")
    ),
    "with ThreadPoolExecutor(1) as pool:"
    "pool.submit(time.sleep, 0.05).add_done_callback(lambda _: os.remove('link'))",
    f"{THREADS} pool.apply_async(str, ['link'], callback=os.remove).wait()",
    f"{THREADS} pool.apply_async(int, ['x'], error_callback=lambda _: os.remove('link')).wait()",
    f"{THREADS} pool.map_async(str, ['link'], callback=lambda done: os.remove(*done)).wait()",
    f"{THREADS} list(pool.imap(str, map(os.remove, ['link'])))",
    f"{THREADS} pool.apply(subprocess.Popen, [['rm', 'link']]).wait()",
    *(
        f"with {pool} initializer=os.system, initargs=['rm link']) as pool:"
        "assert list(pool.map(os.system, ['rm old.npy'])) == [0]"
        for pool in POOLS
    ),
]
OPEN_REPOSITORY = """
import icechunk, zarr
repository = icechunk.Repository.open(icechunk.local_filesystem_storage('repository'))
"""
CHANGE_REPOSITORY = """
tip, first = (x.id for x in repository.ancestry(branch='main'))
print('has begun')
repository.delete_tag('old'), repository.create_tag('new', tip), repository.save_config()
repository.create_branch('new', tip), repository.reset_branch('main', first)
with repository.transaction('main', message='new') as store: zarr.group(store)
"""


@pytest.mark.parametrize("job", JOBS)
def test_a_job_changes_the_folder_only_when_it_is_run(run, explain, job):
    old = contents()
    explain(job)
    assert contents() == old
    run(job)
    assert contents() != old


@pytest.mark.parametrize("job", [x for x in OUR_WRITES + OUR_NETCDF_WRITES if "ours()" in x])
def test_no_writer_takes_a_real_meshs_dataset_to_its_target(run, explain, unchanged, job):
    run("real = ours(); ours = lambda: real")
    explain(job)
    with sk.Mesh(2, dry_run=True, sandbox=False), pytest.raises(sk.PlanError, match="real mesh's"):
        run(job)


@pytest.mark.parametrize("note", NOTES)
def test_a_block_notes_no_planned_work_as_done(run, unchanged, note):
    with sk.Mesh(2, dry_run=True, sandbox=False), pytest.raises(sk.PlanError, match="past_writes"):
        run(f"{PLANNED}\n{note}")


@pytest.mark.parametrize(
    "start",
    [
        "threading.Thread(target=late).start()",
        "threading.Thread(target=late, daemon=True).start()",
        "ThreadPoolExecutor(1).submit(late)",
        "multiprocessing.get_context('fork').Process(target=late).start()",
        "subprocess.Popen('sleep 0.2; rm old.npy', shell=True, start_new_session=True)",
        "atexit.register(late)",
        "finish(multiprocessing.get_context('forkserver').Process(target=exec, args=[WRITE]))",
    ],
)
def test_unfinished_work_changes_nothing_later(run, explain, unchanged, start):
    explain(f"late = lambda: time.sleep(0.2) or os.remove('old.npy'); {start}", "server" in start)
    run("time.sleep(0.4)")


@pytest.mark.parametrize(
    ("within", "after"),
    [
        ("(pool := keep(ThreadPoolExecutor(1))).submit(int)", "pool.submit(os.remove, 'link')"),
        ("pool = keep(ThreadPoolExecutor(1, '', os.remove, ['link']))", "pool.submit(int)"),
        ("pool = keep(multiprocessing.pool.ThreadPool(1))", "pool.apply(os.remove, ['link'])"),
        ("log = keep(open('new.txt', 'a'))", "log.write('real')"),
        ("log = keep(contextlib.closing(logging.FileHandler('old.txt')))", "log.emit(RECORD)"),
        ("mapping = np.memmap('new', mode='w+', shape=1)", "mapping[0] = 7"),
    ],
)
def test_what_a_block_has_opened_goes_on_to_real_work(run, within, after):
    with sk.Mesh(2, dry_run=True, sandbox=False):
        run(within)
    old = contents()
    run(f"{after}; release()")
    assert contents() != old


def _open_files():
    """Each is what the caller does first, the job, and then the caller's check."""
    for kind, method in itertools.product(["gzip", "bz2", "lzma"], ["flush", "close"]):
        yield (
            f"(table := {kind}.open('totals', 'wt')).write('real')",
            f"print(total(), file=table); table.{method}()",
            f"table.close(); assert {kind}.decompress(Path('totals').read_bytes()) == b'real'",
        )
    for mode, file in itertools.product(["w|", "w|gz", "w|xz"], [None, "keep(open('t', 'wb'))"]):
        yield (
            f"(archive := keep(tarfile.open('t', {mode!r}, {file}))).add('old.txt')",
            "add_to(archive)",
            "archive.add('link'); release();"
            "assert keep(tarfile.open('t')).getnames() == ['old.txt', 'link']",
        )
    for method, (first, job) in itertools.product(
        ["zipfile.ZIP_STORED", "zipfile.ZIP_DEFLATED"],
        [
            ("", "with member: member.write(b'%f' % total())"),
            ("member = io.TextIOWrapper(member)", "with member: print(total(), file=member)"),
            ("member.close()", "with archive, archive.open('b', 'w') as own: own.write(b'0')"),
        ],
    ):
        yield (
            f"archive = keep(zipfile.ZipFile('z', 'w', {method}));"
            f"(member := archive.open('a', 'w')).write(b'4'); {first}",
            job,
            "member.close(); release(); again = keep(zipfile.ZipFile('z'));"
            "assert list(map(again.read, again.namelist())) == [b'4']",
        )
    for mode, job in [
        ("a", "csv.writer(file).writerow([total()])"),
        ("r+", "file.write(str(total()))"),
        ("r+b", "np.save(file, total())"),
        ("ab", "np.array([total()]).tofile(file)"),
        *(("ab", f"add_to(tarfile.open(fileobj=file, mode={x!r}))") for x in ("w", "w|", "w:xz")),
    ]:
        yield (
            f"file = keep(open('old.txt', {mode!r}))",
            f"{job}; file.close()",
            "release(); assert Path('old.txt').read_text() == 'old'",
        )
    yield (
        "(pages := keep(PdfPages('a.pdf'))).savefig(matplotlib.figure.Figure())",
        "pages.savefig(matplotlib.figure.Figure()); pages.close()",
        "assert pages.get_pagecount() == 1; release();"
        "assert Path('a.pdf').read_bytes().count(b'%%EOF') == 1",
    )
    yield (
        "(out := keep(pa.parquet.ParquetWriter(keep(open('t', 'wb')), TABLE.schema))).write(TABLE)",
        "out.write(TABLE); release()",
        "release(); assert len(pa.parquet.read_table('t')) == 1",
    )
    yield (
        "file = keep(netCDF4.Dataset('old.nc', 'a'))",
        "file['sst'][:] = total(); file.close()",
        "release(); assert xr.load_dataset('old.nc').equals(DATASET)",
    )
    for journal, table in itertools.product(["delete", "wal", "memory"], ["main", "temp", "other"]):
        yield (
            "runs = keep(contextlib.closing(sqlite3.connect('old.db')));"
            f'runs.executescript(\'PRAGMA journal_mode = {journal}; ATTACH "b.db" AS other;'
            f"BEGIN; CREATE TABLE {table}.more AS SELECT 4 AS x')",
            "with contextlib.suppress(sqlite3.Error), contextlib.closing(runs), runs:"
            "runs.execute('UPDATE more SET x = 0'), runs.execute('DELETE FROM totals')",
            "runs.commit(); assert list(runs.execute('SELECT * FROM more, totals')) == [(4, 1)]",
        )
    yield (
        "runs = keep(contextlib.closing(sqlite3.connect('old.db', check_same_thread=False)));"
        "next(rows := runs.execute('SELECT * FROM totals UNION ALL SELECT * FROM totals'))",
        "with contextlib.suppress(sqlite3.Error): runs.executescript('DELETE FROM totals')",
        "assert list(rows) == [(1,)]; runs.executescript('INSERT INTO totals VALUES (2)')",
    )


@pytest.mark.parametrize(("before", "job", "after"), list(_open_files()))
def test_what_the_caller_has_open_gets_only_the_callers_data(run, explain, before, job, after):
    run(before)
    explain(job)
    run(after)


def test_an_icechunk_repository_is_changed_only_by_a_real_run(run, explain, monkeypatch, tmp_path):
    run(OPEN_REPOSITORY)
    run("with repository.transaction('main', message='old') as store: zarr.group(store)")
    run("repository.create_tag('old', repository.lookup_branch('main'))")
    old = contents()
    (script := tmp_path / "job.py").write_text(OPEN_REPOSITORY + CHANGE_REPOSITORY)
    words = sys.executable, "-m", "skerry", "explain", "--mesh", "2", script
    assert "has begun" in subprocess.run(words, capture_output=True, text=True).stderr
    # This process has started Icechunk's threads, which do not survive the fork.
    monkeypatch.setattr(process, "TIMEOUT", 1.0)
    with pytest.raises(sk.PlanError, match="sandbox=False"):
        explain(CHANGE_REPOSITORY)
    assert not sk.explain(run, OPEN_REPOSITORY, sandbox=False, show=False).stopped
    assert contents() == old
    run(CHANGE_REPOSITORY)
    assert contents() != old


def test_a_store_of_obstores_from_before_the_fork_can_be_read(run, explain, unchanged):
    run("from obstore.store import LocalStore, MemoryStore")
    run("stores = [zarr.storage.ObjectStore(LocalStore('old.zarr'))]; xr.open_zarr(stores[0])")
    run("(memory := MemoryStore()).put('a', b'4')")
    explain("""if True:
        for store in *stores, zarr.storage.ObjectStore(LocalStore('old.zarr')):
            assert sk.open_zarr(store, 'sst').shape == (4,) and store.store.list().collect()
            assert xr.open_zarr(store, chunks=None).equals(DATASET)
        assert memory.get('a').bytes() == b'4'
    """)
