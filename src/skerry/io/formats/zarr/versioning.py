"""Asking an S3 bucket whether it keeps old versions of its objects."""

import contextlib
import inspect
from typing import Any

from skerry.io.formats.zarr import clocks, stores

_PATIENCE = 5.0  # seconds


def is_said_to_be_on(inner: stores.FileVersions) -> bool:
    """Whether the bucket says that it keeps them, or once did. Not every reader may ask."""
    with contextlib.suppress(Exception):  # Each server refuses in its own way.
        if inner.kind == "FsspecStore":
            fs = inner.store.fs
            bucket = fs.split_path(inner.store.path)[0]
            answer = stores.sync(fs._call_s3("get_bucket_versioning", Bucket=bucket))
        else:
            answer = _asked_as(inner.store.store)
        return bool(answer.get("Status"))
    return False


def _asked_as(client: Any) -> Any:
    """obstore has no such request, so botocore makes it, at the same server with the same keys."""
    config = client.config
    if str(config.get("skip_signature")).lower() == "true":
        return {}
    import botocore.config
    import botocore.session

    keys = client.credential_provider() if client.credential_provider else config
    keys = stores.sync(keys) if inspect.iscoroutine(keys) else keys
    # Its configuration lacks what it took from the environment, and botocore would ask Amazon.
    (server, path), bucket = clocks.address_of(client), config["bucket"]
    if path.endswith(f"/{bucket}"):
        endpoint, style = server + path.removesuffix(f"/{bucket}"), "path"
    elif f"://{bucket}." in server:
        endpoint, style = server.replace(f"://{bucket}.", "://") + path, "virtual"
    else:
        return {}
    proxy = (client.client_options or {}).get("proxy_url")
    asker = botocore.session.get_session().create_client(
        "s3",
        region_name=config.get("region"),
        endpoint_url=endpoint,
        aws_access_key_id=keys.get("access_key_id"),
        aws_secret_access_key=keys.get("secret_access_key"),
        aws_session_token=keys.get("token") or keys.get("session_token"),
        config=botocore.config.Config(
            s3={"addressing_style": style},
            connect_timeout=_PATIENCE,
            read_timeout=_PATIENCE,
            retries={"total_max_attempts": 2},
            proxies=proxy and {"http": proxy, "https": proxy},
        ),
    )
    with contextlib.closing(asker):
        return asker.get_bucket_versioning(Bucket=bucket)
