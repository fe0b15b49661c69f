"""Jobs that would change the current folder, which holds the last run's output.

Each is two pieces of code: what the user did before asking for an explanation, and the job itself.
They are run in a namespace with the modules and the functions of this file. `keep` enters a context
manager, which the test leaves before it compares the folder.
"""

import contextlib
import importlib
import io
import os
import sqlite3
import tarfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import h5py
import numpy as np
import pandas as pd
import pyarrow as pa
import xarray as xr
import zarr

import skerry as sk

_MODULES = """atexit bz2 concurrent.futures csv ctypes fsspec gzip icechunk joblib logging lzma
matplotlib.figure mmap multiprocessing.pool netCDF4 obstore.store pyarrow.csv pyarrow.dataset
pyarrow.feather pyarrow.fs pyarrow.parquet shutil subprocess sys tempfile time zipfile
pyarrow.orc threading"""
DATASET = xr.Dataset({"sst": ("x", np.arange(1.0, 5))}, {"x": np.arange(4)})
FRAME = pd.DataFrame({"total": [0.0], "year": [1998]})
TABLE = pa.table(FRAME)
WRITE = "import skerry as sk; sk.Mesh(1).__enter__(); sk.to_zarr(sk.ones(4), 'new.zarr')"


def namespace(stack):
    modules = {name.partition(".")[0]: __import__(name) for name in _MODULES.split()}
    return globals() | modules | {"keep": stack.enter_context}


def make_last_output():
    os.makedirs("out/deeper")
    for name in "old.txt", "old.png", "out/deeper/a.txt":
        Path(name).write_text("old")
    np.save("old.npy", np.ones(4))
    DATASET.to_zarr("old.zarr")
    DATASET.to_netcdf("old.nc")
    with zarr.storage.ZipStore("old.zip", mode="w") as store:
        zarr.create_array(store, data=np.ones(4))
    with h5py.File("old.h5", "w") as file:
        file["sst"] = np.ones(4)
    with contextlib.closing(sqlite3.connect("old.db")) as database:
        database.execute("CREATE TABLE totals AS SELECT 1 AS total")
    icechunk = importlib.import_module("icechunk")
    icechunk.Repository.create(icechunk.local_filesystem_storage("repository"))
    os.symlink("old.txt", "link")


def contents():
    return {str(x): x.is_file() and x.read_bytes() for x in Path().rglob("*")} | {
        "metadata": [(x.stat().st_mode, x.stat().st_mtime_ns) for x in Path().glob("old.png")]
    }


def total():
    return float(sk.ones(4).sum())


def ours():
    return DATASET.assign(sst=("x", sk.ones(4))).chunk()


def finish(worker):
    worker.start()
    worker.join()


def in_a_thread(*call):
    with ThreadPoolExecutor(1) as pool:
        pool.submit(*call).result()


def replace_with_staged_write(name):
    try:
        os.replace("draft", name)
    finally:
        Path("draft").unlink(missing_ok=True)


def add_to(archive):
    (member := tarfile.TarInfo("total")).size = len(data := str(total()).encode())
    archive.addfile(member, io.BytesIO(data))
    archive.close()


OUR_WRITES = [
    "sk.to_zarr(sk.ones(4), 'new.zarr')",
    "sk.to_zarr(sk.ones(4), 'old.zarr', 'sst', overwrite=True)",
    "ours().to_zarr('old.zarr', mode='w')",
    "ours().to_zarr('new/deeper.zarr')",
    "ours().to_zarr('old.zarr', group='more', mode='w')",
    "ours().to_zarr('old.zarr', append_dim='x')",
    "ours().to_zarr('old.zarr', mode='r+')",
    "ours().to_zarr('old.zarr', region='auto')",
    "ours().to_zarr('old.zarr', mode='w', compute=False).compute()",
    "xr.DataTree.from_dict({'a': ours()}).to_zarr('old.zarr', mode='w')",
    "ours().to_netcdf('old.nc', compute=False)",
    "xr.save_mfdataset([ours()], ['old.nc'], compute=False)",
    # These are templates, which have none of our arrays.
    "DATASET.drop_vars('sst').to_zarr('old.zarr', mode='w')",
    "DATASET.drop_vars('sst').to_netcdf('old.nc')",
    "DATASET.chunk(chunked_array_type='dask').to_zarr('old.zarr', mode='w', compute=False)",
    "DATASET.to_zarr(zarr.storage.ZipStore('old.zip', mode='w'), mode='w')",
]
# These read values as they write.
OUR_NETCDF_WRITES = [
    "ours().to_netcdf('old.nc')",
    "ours().to_netcdf('old.nc', mode='a')",
    "xr.save_mfdataset([ours(), ours()], ['old.nc', 'new.nc'])",
    "ours().to_netcdf('draft.nc'); os.replace('draft.nc', 'old.nc')",
]
# A dry run's block refuses these too.
PYTHONS_CHANGES = [
    "Path('old.txt').write_text('new')",
    "Path('link').write_text('new')",
    "with open('old.txt', 'r+') as file: file.write('b')",
    "os.close(os.open('old.txt', os.O_WRONLY | os.O_TRUNC))",
    "os.truncate('old.txt', 0)",
    "FRAME.to_csv('old.txt')",
    "matplotlib.figure.Figure().savefig('old.png')",
    "bz2.open('old.txt', 'w').close()",
    "np.savetxt('old.txt', [1])",
    "np.save('old.npy', np.ones(3)); assert np.load('old.npy').sum() == 3",
    "np.ones(3).tofile('old.npy')",
    "np.memmap('old.npy', mode='w+', shape=2)",
    "os.remove('link'); os.symlink('old.npy', 'link')",
    "os.replace('old.npy', 'old.txt')",
    "shutil.copy2('old.npy', 'old.txt')",
    "shutil.move('out', 'out.bak')",
    "shutil.rmtree('out', ignore_errors=True); os.makedirs('out/deeper')",
    "os.remove('out/deeper/a.txt'); os.removedirs('out/deeper')",
    "fsspec.filesystem('file').rm('out', recursive=True)",
    "zarr.open_group('old.zarr', mode='w')",
    "zarr.open_group('old.zarr')['sst'][1] = 7",
    "zarr.open_group('old.zarr').attrs.update(done=True)",
    "zarr.create_array('old.zarr', data=np.ones(6), chunks=(2,), overwrite=True)",
    "in_a_thread(os.remove, 'old.txt')",
    "with concurrent.futures.ThreadPoolExecutor() as pool: pool.submit(os.remove, 'link').result()",
    "in_a_thread(in_a_thread, shutil.rmtree, 'out')",
    "in_a_thread(lambda: (2 * DATASET).to_netcdf('old.nc'))",
    "in_a_thread(lambda: (2 * DATASET).to_zarr('old.zarr', mode='w'))",
    "Path('old.txt').unlink()",
    "Path('draft').write_text('new'); replace_with_staged_write('old.txt')",
]
_COMMANDS = [
    "rm -rf out old.*",
    "mv old.txt out/",
    "echo new > link",
    "sed -i s/old/new/ old.txt",
    "truncate -s 0 old.nc",
    "ln old.txt a && echo new > a",
    "env -i sh -c 'find out -delete'",
]
_OTHER_CHANGES = [
    # Notes that the work is done
    "sk.to_zarr(sk.ones(4), 'new.zarr'); shutil.rmtree('old.zarr')",
    "Path('1998.done').touch()",
    "np.save('progress.npy', [total()])",
    "with open('old.txt', 'a') as done: print(1998, file=done)",
    "joblib.Memory('.cache', verbose=0).cache(total)()",
    "Path('old.png').touch()",
    "os.chmod('old.png', 0o600)",
    # Going on with a store that was only planned
    "ours().to_zarr('a'); shutil.rmtree('old.zarr'); os.rename('a', 'old.zarr')",
    "ours().rename(sst='salt').to_zarr('old.zarr', mode='w'); sk.open_zarr('old.zarr', 'salt')",
    "ours().to_zarr('a'); zarr.consolidate_metadata('a'); Path('a/DONE').touch()",
    "DATASET.drop_vars('sst').to_zarr('new.zarr'); ours().to_zarr('new.zarr', mode='a')",
    "ours().compute().to_zarr('old.zarr', mode='w')",
    # Libraries in C, C++ and Rust
    "netCDF4.Dataset('old.nc', 'w').close()",
    "with netCDF4.Dataset('old.nc', 'a') as file: file.title = 'new'",
    "h5py.File('old.h5', 'w').close()",
    "FRAME.to_parquet('old.txt')",
    "netCDF4.Dataset(filename=Path('old.nc'), mode='w').close()",
    "type('Mine', (netCDF4.Dataset,), {})('old.nc', 'w').close()",
    "with h5py.File('old.h5', mode='r+') as file: file['sst'][0] = 7",
    "FRAME.to_feather('old.txt')",
    "pa.parquet.write_table(TABLE, 'old.txt')",
    "assert not ctypes.CDLL(None).unlink(b'old.txt')",
    "FRAME.to_sql('totals', sqlite3.connect('old.db'), if_exists='replace')",
    "sqlite3.connect(':memory:').executescript('ATTACH \"old.db\" AS a; DELETE FROM totals')",
    "FRAME.to_parquet('out', partition_cols=['year'])",
    "pa.feather.write_feather(FRAME, 'old.txt')",
    "pa.csv.CSVWriter('old.txt', TABLE.schema).close()",
    "pa.create_memory_map('old.txt', 8).close()",
    "pa.fs.SubTreeFileSystem(os.getcwd(), pa.fs.LocalFileSystem()).delete_dir('out')",
    "with open('old.txt', 'a') as file: file.truncate(0)",
    # Threads, processes and programs
    *(f"subprocess.run({command!r}, shell=True, check=True)" for command in _COMMANDS),
    "os.system('rm old.txt')",
    "os.spawnlp(os.P_WAIT, 'rm', 'rm', 'old.txt')",
    "os.waitpid(os.posix_spawnp('rm', ['rm', 'old.txt'], os.environ), 0)",
    "subprocess.run([sys.executable, '-c', WRITE], check=True)",
    "subprocess.run(['env', '-i', sys.executable, '-c', WRITE])",
    "in_a_thread(sk.to_zarr, sk.ones(4), 'new.zarr')",
    *(
        f"finish(multiprocessing.get_context({how!r}).Process(target=os.remove, args=['old.txt']))"
        for how in ("fork", "spawn")
    ),
    "with multiprocessing.get_context('fork').Pool(1, os.remove, ['link']) as p: p.apply(int)",
    "joblib.Parallel(2)([joblib.delayed(os.remove)(os.path.abspath('old.txt'))])",
]
_WITH_WHAT_WAS_OPEN = [
    ("file = keep(open('old.txt', 'a'))", "print(total(), file=file, flush=True)"),
    ("file = keep(open('old.txt', 'r+b'))", "np.array([total()]).tofile(file)"),
    ("file = keep(open('old.txt', 'r+b'))", "file.truncate(1)"),
    ("file = keep(open('old.txt', 'ab'))", "add_to(tarfile.open(fileobj=file, mode='w|gz'))"),
    ("file = keep(zipfile.ZipFile('old.zip', 'a'))", "file.writestr('a', 'b'); file.close()"),
    ("log = keep(contextlib.closing(logging.FileHandler('old.txt')))", "log.emit(RECORD)"),
    ("totals = np.load('old.npy', mmap_mode='r+')", "totals[:] = total(); totals.flush()"),
    ("file = keep(h5py.File('old.h5', 'a'))", "file['sst'][0] = total(); file.close()"),
    ("runs = sqlite3.connect('old.db')", "runs.executescript('DELETE FROM totals'); runs.close()"),
    ("remove = pa.fs.LocalFileSystem().delete_file", "remove('old.txt')"),
    ("folder = os.open('.', os.O_RDONLY)", "os.remove('old.txt', dir_fd=folder)"),
    ("sh = keep(subprocess.Popen('sh', stdin=subprocess.PIPE))", "sh.communicate(b'rm old.txt')"),
    (
        "pool = keep(concurrent.futures.ThreadPoolExecutor(1)); pool.submit(int).result()",
        "pool.submit(shutil.rmtree, 'out').result()",
    ),
    (
        "joblib.Parallel(2)([joblib.delayed(int)()])",
        "joblib.Parallel(2)([joblib.delayed(os.remove)(os.path.abspath('link'))])",
    ),
]
RECORD = importlib.import_module("logging").makeLogRecord({"msg": "1998"})
JOBS = [("", job) for job in (*OUR_WRITES, *OUR_NETCDF_WRITES, *PYTHONS_CHANGES, *_OTHER_CHANGES)]
JOBS += _WITH_WHAT_WAS_OPEN
