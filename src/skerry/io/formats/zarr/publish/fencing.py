"""Deleting Zarr's metadata from S3 so that the next writer can cancel a request on its way.

The deletion is conditional on the object's ETag. That is a checksum, and a later write may well
have the same content, so the object is first given a *salt*: random white space after its JSON.
To *fence* the deletion, the next writer gives the object another salt. See journal/fencing.md.
"""

import asyncio
import contextlib
import http.client
import secrets
import urllib.error
import urllib.request
from datetime import timedelta
from typing import Any

from skerry.errors import StoreError
from skerry.io.formats.publishing.folders import PATIENCE
from skerry.io.formats.zarr import stores

_PAUSES = 0.1, 0.5  # seconds between attempts
_DELETED, _ABSENT, _CHANGED, _UNAVAILABLE = (200, 204), 404, 412, 503  # HTTP's statuses
_VALID_FOR = timedelta(minutes=15)  # S3 allows a client's clock to be wrong by as much.
_AS_WHITE_SPACE = bytes.maketrans(b"01", b" \n")


async def is_enforced(store: Any, probe: str) -> bool:
    """Whether a store of zarr's obeys both conditions. Some that imitate S3 ignore them in silence,
    so they are tried on the unused key `probe`."""
    makers = (type(wrapper).__module__ for wrapper in stores.wrappers_of(store))
    client = getattr(stores.FileVersions(store).store, "store", None)
    if client is None or type(client).__name__ != "S3Store":
        return False
    if not all(x.startswith(("skerry.", "zarr.")) for x in makers):  # Others may not store JSON.
        return False
    from obstore.exceptions import BaseError, PreconditionError

    tag = (await client.put_async(probe, b"{}"))["e_tag"]
    with contextlib.suppress(BaseError, OSError, NotImplementedError):
        try:
            await client.put_async(probe, b"{}", mode={"e_tag": '"0"'})
        except PreconditionError:
            is_refused = await _delete_if(client, probe, '"0"') == _CHANGED
            if is_refused and await _delete_if(client, probe, tag) in _DELETED:
                return True
    await stores.delete_key(store, probe)
    return False


async def salt(client: Any, key: str) -> str | None:
    """Give the object a new salt, and return its ETag, or None if there is no such object."""
    from obstore.exceptions import GenericError, PreconditionError

    # If a request were repeated, its late clone could bring back the salt that a deletion awaits.
    once = stores.client_like(client, retry_config={"max_retries": 0})

    async def attempt() -> str | None:
        try:
            stored = await client.get_async(key)
        except FileNotFoundError:
            return None
        version = {"e_tag": stored.meta["e_tag"]}
        spaces = f"{secrets.randbits(64):064b}".encode().translate(_AS_WHITE_SPACE)
        content = bytes(await stored.bytes_async()).rstrip() + spaces
        return str((await once.put_async(key, content, mode=version))["e_tag"])

    for pause in _PAUSES:
        with contextlib.suppress(GenericError, PreconditionError):
            return await attempt()
        await asyncio.sleep(pause)
    return await attempt()


async def delete_salted(client: Any, key: str, tag: str) -> None:
    """`tag` is what `salt` gave. It raises if another writer has fenced the deletion."""
    for pause in *_PAUSES, 0:
        if (status := await _delete_if(client, key, tag)) < 500:
            break
        await asyncio.sleep(pause)
    else:
        raise stores.Unanswered(f"{client} has not said whether it has deleted {key}")
    if status not in (*_DELETED, _ABSENT):
        why = "another program has taken over" if status == _CHANGED else f"the status is {status}"
        raise StoreError(f"{key} could not be deleted from {client}: {why}")


async def _delete_if(client: Any, key: str, tag: str) -> int:
    """It gives the answer's status. obstore cannot send this condition, but it can sign the URL."""
    import obstore

    url = await obstore.sign_async(client, "DELETE", key, _VALID_FOR)
    request = urllib.request.Request(url, headers={"If-Match": tag}, method="DELETE")

    def send() -> int:
        try:
            with urllib.request.urlopen(request, timeout=PATIENCE / 4) as answer:
                return int(answer.status)
        except urllib.error.HTTPError as refusal:
            with refusal:
                return refusal.code
        except (OSError, http.client.HTTPException):
            return _UNAVAILABLE

    return await asyncio.to_thread(send)
