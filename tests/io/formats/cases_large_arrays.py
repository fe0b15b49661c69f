"""A large Zarr array is held to its opening through moves, links and clocks that differ."""

import contextlib
import json
import os
import shutil
import subprocess
import sys
import textwrap
import urllib.request

import numpy as np
import zarr

import skerry as sk
from tests.support.cases import TRIGGER, Skipped, case, known_bug, main
from tests.support.scenes.sites import need

LARGE = 1100  # chunks
CLOCK_AHEAD = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *now) {
    int status = syscall(SYS_clock_gettime, clock, now);
    if (!status && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) now->tv_sec += 3;
    return status;
}
"""
READ_AFTER_A_DELETION = """
import os, skerry as sk, zarr
array = zarr.create_array("t", shape=(66, 64), chunks=(2, 2), dtype="int64")
array[:4] = 7
with sk.Mesh(2):
    x = sk.open_zarr("t")
    os.unlink("t/c/1/1")
    try:
        print(int(x.sum()))
    except sk.StoreError:
        print("refused")
"""


def check(read, wanted):
    """`read()` must give what is wanted, or be refused."""
    try:
        found = read()
    except (sk.StoreError, sk.PlanError):
        return
    assert np.array_equal(found, wanted), f"got {np.unique(found)} for {np.unique(wanted)}"


def large_array(where, value, rows=slice(None)):
    array = zarr.create_array(where, shape=(LARGE, 4), chunks=(1, 4), dtype="f8", fill_value=np.nan)
    array[rows] = value
    return array


@contextlib.contextmanager
def s3_server(lag=0):
    """An imitation of S3 with a bucket "ocean", whose clock is behind by `lag` seconds. It gives
    the server's process and its port."""
    need("moto", "s3fs")
    code = f"""
        import datetime, sys
        from moto.s3 import models
        from moto.server import ThreadedMotoServer
        now = models.utcnow
        models.utcnow = lambda: now() - datetime.timedelta(seconds={lag})
        (server := ThreadedMotoServer("127.0.0.1", 0, False)).start()
        print(server.get_host_and_port()[1], flush=True)
        sys.stdin.read()
        """
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
    with subprocess.Popen([sys.executable, "-c", textwrap.dedent(code)], **pipes) as server:
        try:
            url = f"http://127.0.0.1:{(port := int(server.stdout.readline()))}"
            urllib.request.urlopen(urllib.request.Request(f"{url}/ocean", b"", method="PUT"))
            os.environ.update(AWS_ENDPOINT_URL=url, AWS_REGION="us-east-1")
            os.environ.update(AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="test")
            os.environ.update(AWS_EC2_METADATA_DISABLED="true")
            os.environ.update(AWS_SHARED_CREDENTIALS_FILE=os.devnull)
            yield server, port
        finally:
            server.kill()


@case("wrong", 60)
def a_deletion_from_a_folder_is_seen_though_our_clock_is_3_s_ahead():
    """The script's clock may be ahead of the one that dates the files."""
    with open("ahead.c", "w") as file:
        file.write(CLOCK_AHEAD)
    if subprocess.call("cc -shared -fPIC -o ahead.so ahead.c", shell=True):
        raise Skipped("it needs a C compiler")
    ahead = {"LD_PRELOAD": os.path.abspath("ahead.so")} if TRIGGER else {}
    words = sys.executable, "-c", READ_AFTER_A_DELETION
    found = subprocess.check_output(words, env=os.environ | ahead, text=True).strip()
    assert found in ("refused", "1792"), f"got {found} for 1792"


@case("wrong")
def a_rewritten_chunk_is_seen_though_the_stores_clock_lags():
    """The bucket's clock is a minute behind the script's."""
    with s3_server(lag=60 if TRIGGER else 0), sk.Mesh(2):
        stored = large_array("s3://ocean/sst", 1, slice(2))
        sst = sk.open_zarr("s3://ocean/sst")
        stored[:2] = 2
        check(sst[:2].to_numpy, np.ones((2, 4)))


@case("wrong")
def a_folder_of_chunks_that_is_moved_in_and_appended_to_is_seen():
    """Another version's chunks are renamed into place, and a day is then appended."""
    large_array("sst", 1), large_array("other", 2)
    with sk.Mesh(2):
        sst = sk.open_zarr("sst")
        os.rename("sst/c", "replaced")
        os.rename("other/c", "sst/c")
        if TRIGGER:
            zarr.open_array("sst").append(np.full((1, 4), 2.0))
        check(sst.to_numpy, np.ones((LARGE, 4)))


@case("wrong")
def chunks_behind_a_link_whose_target_has_gone_are_not_the_fill_value():
    """The chunks lie behind a link, whose target is moved after the opening."""
    large_array("sst", 1)
    os.rename("sst/c", "cold")
    os.symlink("../cold", "sst/c")
    with sk.Mesh(2):
        sst = sk.open_zarr("sst")
        if TRIGGER:
            os.rename("cold", "colder")
        check(sst.to_numpy, np.ones((LARGE, 4)))


@case("wrong")
def chunks_behind_a_latest_link_that_is_moved_are_seen_to_change():
    """The chunks lie behind two links, and the second is pointed at an older version."""
    large_array("v1", 1), large_array("v2", 2)
    os.symlink("v1", "latest")
    os.mkdir("sst")
    shutil.copy("v1/zarr.json", "sst")
    os.symlink("../latest/c", "sst/c")
    with sk.Mesh(2):
        sst = sk.open_zarr("sst")
        if TRIGGER:
            os.remove("latest")
            os.symlink("v2", "latest")
        check(sst.to_numpy, np.ones((LARGE, 4)))


@case("wrong")
def an_array_that_is_moved_into_its_folders_replacement_is_held_to_its_links():
    """Its relative link then leads to other chunks, though neither it nor they have changed."""
    for name, value in ("run", 1), ("other", 2):
        large_array(f"{name}/chunks", value)
    os.mkdir("run/sst")
    shutil.copy("run/chunks/zarr.json", "run/sst")
    os.symlink("../chunks/c", "run/sst/c")
    with sk.Mesh(2):
        sst = sk.open_zarr("run/sst")
        if TRIGGER:
            os.rename("run", "replaced")
            os.rename("other", "run")
            os.rename("replaced/sst", "run/sst")
        check(sst.to_numpy, np.ones((LARGE, 4)))


def read_after_an_older_version_came_back(source):
    """The bucket keeps versions only from after the array's metadata was written. A chunk is
    corrected, and that correction is deleted after the opening."""
    with s3_server(), sk.Mesh(2):
        import s3fs

        files, rows = s3fs.S3FileSystem(), 150_000
        if not TRIGGER:
            files.make_bucket_versioned("ocean")
        stored = zarr.create_array("s3://ocean/sst", shape=(rows, 4), chunks=(1, 4), dtype="f8")
        stored[0] = stored[5] = stored[-1] = 1  # so that its sample has no hole
        files.make_bucket_versioned("ocean")
        stored[5] = 2
        sst = sk.open_zarr(source(files))
        latest = files.info("ocean/sst/c/5/0", refresh=True)["VersionId"]
        files.call_s3("delete_object", Bucket="ocean", Key="sst/c/5/0", VersionId=latest)
        check(sst[5].to_numpy, np.full(4, 2.0))


@case("wrong")
def an_older_version_is_seen_to_come_back_if_versioning_began_after_the_array():
    read_after_an_older_version_came_back(lambda _: "s3://ocean/sst")


@case("wrong")
def such_an_older_version_is_seen_through_s3fs_too():
    read_after_an_older_version_came_back(lambda _: zarr.open_array("s3://ocean/sst", mode="r"))


@case("wrong")
def the_bucket_is_asked_at_the_server_that_its_client_uses():
    """botocore does not know the variable that names this one, and must not go to its default."""

    def by_another_variable(_):
        from obstore.store import S3Store

        os.environ["AWS_ENDPOINT"] = os.environ.pop("AWS_ENDPOINT_URL")
        client = S3Store("ocean", prefix="sst", client_options={"allow_http": True})
        os.environ["AWS_ENDPOINT_URL_S3"] = "http://127.0.0.1:1"  # It stands for that default.
        return zarr.storage.ObjectStore(client, read_only=True)

    read_after_an_older_version_came_back(by_another_variable)


@known_bug
@case("wrong")
def such_an_older_version_is_seen_by_a_reader_who_may_not_ask_the_bucket():
    def without_keys(files):
        from obstore.store import S3Store

        anyone = {"Effect": "Allow", "Principal": "*", "Action": "s3:*"}
        policy = {"Statement": [anyone | {"Resource": "arn:aws:s3:::ocean/*"}]}
        files.call_s3("put_bucket_policy", Bucket="ocean", Policy=json.dumps(policy))
        options = {"skip_signature": True, "client_options": {"allow_http": True}}
        return zarr.storage.ObjectStore(S3Store("ocean", prefix="sst", **options), read_only=True)

    read_after_an_older_version_came_back(without_keys)


if __name__ == "__main__":
    main()
