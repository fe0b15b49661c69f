"""Write a store of each kind with whichever Skerry is installed, for `test_old_stores.py`.

Run it with that release's Python in an empty folder, and pack what it leaves there. It suits
releases whose stores need no `init`.
"""

import contextlib
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

import boto3
import numpy as np
from moto.server import ThreadedMotoServer

import skerry as sk

SKERRY = sys.executable, "-m", "skerry"
GRID = (np.arange(301 * 703) % 251).reshape(301, 703).astype(float)


def fill(where, **options):
    with sk.Mesh(3, shard_above=0, **options):
        sk.save(sk.asarray(GRID), "run/grid")
        sk.save(sk.asarray(GRID)[50:], "uneven")
        sk.save({"n": sk.arange(5), "N": 2 * sk.arange(5), "a b": sk.asarray(True)}, "small")
        sk.save(sk.ones(3), "gone")
    subprocess.run([*SKERRY, "store", "rm", where, "gone"], check=True)


@contextlib.contextmanager
def running(*words):
    with subprocess.Popen([*SKERRY, *words], stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.terminate()


@contextlib.contextmanager
def cluster(data, machines):
    words = f"--machines={machines}", "--cores=2", f"--data={Path(data).absolute()}", "--port=31000"
    with running("up", *words) as up:
        yield up.stdout.readline().split('"')[1]


def write_bucket():
    (server := ThreadedMotoServer("127.0.0.1", 0, False)).start()
    os.environ["AWS_ENDPOINT_URL"] = f"http://127.0.0.1:{server.get_host_and_port()[1]}"
    os.environ.update(AWS_ACCESS_KEY_ID="x", AWS_SECRET_ACCESS_KEY="x", AWS_REGION="us-east-1")
    bucket = boto3.resource("s3", region_name="us-east-1").create_bucket(Bucket="ocean")
    fill("s3://ocean/bucket", store="s3://ocean/bucket")
    for blob in bucket.objects.all():
        Path(blob.key).parent.mkdir(parents=True, exist_ok=True)
        Path(blob.key).write_bytes(blob.get()["Body"].read())
    server.stop()


@contextlib.contextmanager
def servers(data, *which):
    disks = ",".join(f"local-{k}=127.0.0.1:{30900 + k}" for k in which)
    with contextlib.ExitStack() as stack:
        for k in which:
            words = f"--disks={disks}", f"--name=local-{k}", f"--data={data}/machine-{k}"
            stack.enter_context(running("store", "serve", *words))
        time.sleep(10)
        yield f"disks://{disks}"


def write_joined():
    """A machine loses its disk and founds a second store. A cluster then joins the two."""
    with servers("joined", 0, 2) as url, sk.Mesh(1, store=url):
        sk.save(sk.arange(7), "run/grid")
    shutil.rmtree("joined/machine-0")
    with servers("joined", 0, 1) as url:
        fill(url, store=url)
    with cluster("joined", 3) as address:
        subprocess.run([*SKERRY, "store", "repair", address], check=True)


def main():
    os.environ.update(SKERRY_USER="ann", SKERRY_SECRET_FILE=os.path.abspath("secret"))
    Path("secret").touch(0o600)
    Path("secret").write_text("0123456789abcdef" * 4)
    fill("plain", store="plain")
    fill("stand-ins", store="stand-ins", machines=3)
    write_bucket()
    with servers("disks", 0, 1, 2) as url:
        fill(url, store=url)
    with cluster("nodes", 3) as address:
        fill(address, cluster=address)
    write_joined()
    Path("secret").unlink()


if __name__ == "__main__":
    main()
