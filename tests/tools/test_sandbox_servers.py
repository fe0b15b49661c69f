"""No client of S3 changes an object while its job is explained. The server is a local imitation."""

import subprocess
import sys
import urllib.request

import pytest

pytest.importorskip("moto")
CLIENTS = """
import io, sys, boto3, botocore.config, icechunk, obstore.store, pyarrow, zarr
from fsspec.implementations.arrow import ArrowFSWrapper
from pyarrow import dataset, fs, parquet

url, jobs = sys.argv[1], sys.argv[2:]
keys, place = {"access_key_id": "a", "secret_access_key": "a"}, {"Bucket": "ocean", "Key": "old/a"}
store = obstore.store.S3Store(
    "ocean", prefix="old", endpoint=url, **keys,
    client_options={"allow_http": True}, retry_config={"max_retries": 0},
)
client = boto3.client(
    "s3", "us-east-1", endpoint_url=url, aws_access_key_id="a", aws_secret_access_key="a",
    config=botocore.config.Config(retries={"max_attempts": 0}),
)
system = fs.S3FileSystem(
    access_key="a", secret_key="a", region="us-east-1", endpoint_override=url,
    retry_strategy=fs.AwsStandardS3RetryStrategy(1),
)
storage = icechunk.s3_storage(
    bucket="ocean", prefix="new", region="us-east-1", endpoint_url=url, **keys,
    allow_http=True, force_path_style=True,
)
once = icechunk.StorageSettings(retries=icechunk.StorageRetriesSettings(max_tries=1))
named = f"s3://a:a@ocean/old/a?region=us-east-1&scheme=http&endpoint_override={url[7:]}"
table, anew = pyarrow.table({"a": [1]}), {"existing_data_behavior": "delete_matching"}
for job in jobs:
    for code in "store.put('a', b'new')", job:
        try:
            exec(code)
            outcome = "done:"
        except Exception:
            outcome = "failed:"
    print(outcome, job, file=sys.stderr)
"""
JOBS = [
    "zarr.open_group(zarr.storage.ObjectStore(store), mode='w')",
    "store.rename('a', 'b')",
    "obstore.open_writer(store, 'a').close()",
    "client.delete_object(**place)",
    "client.delete_objects(Bucket='ocean', Delete={'Objects': [{'Key': 'old/a'}]})",
    "client.upload_fileobj(io.BytesIO(b'new'), *place.values())",
    "parquet.write_table(table, 'ocean/old/a', filesystem=system)",
    "parquet.write_table(table, 'a', filesystem=fs.SubTreeFileSystem('ocean/old', system))",
    "parquet.write_table(table, named)",
    "ArrowFSWrapper(system).rm('ocean/old/a')",
    "ArrowFSWrapper(system).pipe('ocean/old/a', b'new')",
    "dataset.write_dataset(table, 'ocean/old', filesystem=system, format='csv', **anew)",
    "fs.copy_files(sys.argv[0], named)",
    "fs.copy_files(sys.argv[0], 'ocean/old/a', destination_filesystem=system)",
    "fs.SubTreeFileSystem('ocean', system).move('old/a', 'old/b')",
    "system.delete_file('ocean/old/a')",
    "system.open_output_stream('ocean/old/a').close()",
    "icechunk.Repository.create(storage, icechunk.RepositoryConfig(storage=once))",
]


@pytest.fixture
def url(monkeypatch):
    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
    script = (
        "import sys; from moto.server import ThreadedMotoServer as S; s = S('127.0.0.1', 0, False);"
        "s.start(); print(s.get_host_and_port()[1], flush=True); sys.stdin.read()"
    )
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
    with subprocess.Popen([sys.executable, "-c", script], text=True, **pipes) as server:
        yield f"http://127.0.0.1:{server.stdout.readline().strip()}"
        server.kill()


def test_clients_change_a_bucket_only_when_the_job_is_run(url, tmp_path):
    def bucket(method="GET"):
        with urllib.request.urlopen(urllib.request.Request(f"{url}/ocean", method=method)) as reply:
            return reply.read()

    def lines_of(*words):
        words = sys.executable, *words, url, *JOBS
        return set(subprocess.run(words, capture_output=True, text=True).stderr.splitlines())

    (script := tmp_path / "job.py").write_text(CLIENTS)
    bucket("PUT")
    assert lines_of(script) >= {f"done: {job}" for job in JOBS}
    listing = bucket()
    said = lines_of("-m", "skerry", "explain", "--mesh", "2", script, "--")
    assert said >= {f"failed: {job}" for job in JOBS}
    assert b"old/a" in listing and bucket() == listing
