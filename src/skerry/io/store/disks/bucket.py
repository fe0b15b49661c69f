"""A volume in a bucket, S3's or Google's. The usual variables, AWS_* or GOOGLE_*, give the endpoint
and the credentials."""

import contextlib
import errno
import functools
import math
import threading
import time
from collections.abc import Callable, Iterator, Mapping
from datetime import timedelta
from typing import Any, ParamSpec, TypeVar

import obstore
from obstore.exceptions import AlreadyExistsError, BaseError, PreconditionError
from obstore.store import GCSStore, S3Store

from skerry.io.store.disks.stalls import advance, on_behalf
from skerry.io.store.disks.volume import Append, Bytes, Conflict
from skerry.io.store.format.keys import HEADER, VERSION
from skerry.io.store.protocol.voter import Refused
from skerry.system import borrowed_threads
from skerry.system.threads import in_background, in_parallel
from skerry.system.watchdog import TICK, Watchdog

_P = ParamSpec("_P")
_T = TypeVar("_T")

_SILENCE = 9.0  # seconds; a failure that takes longer has used up its retries, or its time
# Seconds for which a bucket may say "Slow Down", or take no connection. Google's takes one write a
# second to each name, so each step of a commit may be retried a few times.
_RETRYING = 15.0
_WRITTEN_TOGETHER = 32  # small blobs


def _outlasting_pauses(request: Callable[_P, _T]) -> Callable[_P, _T]:
    """obstore's timeouts run on while this process is suspended, and then blame the bucket.

    So a request that has timed out is made again, unless we were awake to see the silence. That is
    as safe as obstore's own retries.
    """

    @functools.wraps(request)
    def repeated(*args: _P.args, **kwargs: _P.kwargs) -> _T:
        awake, ended = Watchdog(_SILENCE - TICK), threading.Lock()

        def count() -> None:
            while not ended.acquire(timeout=TICK):
                awake.expired()

        with ended:
            in_background(count)
            while True:
                try:
                    return request(*args, **kwargs)
                except TimeoutError:
                    if awake.expired():
                        raise

    return repeated


class Bucket:
    """There are no locks: a replacement is conditional on the blob being as it was last read."""

    def __init__(self, url: str, retrying: float | None = None) -> None:
        """`retrying` is the seconds for which a request that fails is made again."""
        is_googles = url.startswith("gs://")
        # Google would otherwise serve a public bucket's records from caches, up to an hour old.
        self._attributes: Any = {"Cache-Control": "no-store"} if is_googles else None
        with _as_os_errors():
            self._store = (GCSStore if is_googles else S3Store).from_url(
                url,
                client_options={"allow_http": True, "timeout": timedelta(seconds=20)},
                retry_config={
                    "retry_timeout": timedelta(seconds=retrying or _RETRYING),
                    "max_retries": 1000,  # so that only the time ends them
                    "backoff": {
                        "init_backoff": timedelta(seconds=0.1),
                        "max_backoff": timedelta(seconds=2),
                        "base": 2,
                    },
                },
            )
        self._here = threading.local()

    @_outlasting_pauses
    def read(self, key: str, into: memoryview | None = None) -> Bytes:
        seen = getattr(self._here, "seen", {})
        try:
            with _as_os_errors():
                result = obstore.get(self._store, key)
                # S3's conditions go by the first, and Google's by the second.
                meta: Any = result.meta
                seen.setdefault(key, {x: meta[x] for x in ("e_tag", "version") if meta[x]})
                return result.bytes().to_bytes()
        except FileNotFoundError:
            seen.setdefault(key, "create")
            raise

    @_outlasting_pauses
    def read_part(
        self, key: str, start: int, length: int, is_direct: bool, into: memoryview | None
    ) -> Bytes:
        if not length:
            return b""
        with _as_os_errors():
            try:
                wanted: Any = {"suffix": -start} if start < 0 else (start, start + length)
                return memoryview(obstore.get(self._store, key, options={"range": wanted}).bytes())
            except BaseError:  # A range that has nothing in it is refused.
                if obstore.head(self._store, key)["size"] > max(start, 0):
                    raise
                return b""

    def append(self, key: str, where: Append, data: Bytes) -> str:
        """An upload in parts takes as many requests as small files do, and more memory."""
        raise OSError(errno.ENOTSUP, "a file in a bucket is written at once")

    def create(self, key: str, data: Bytes) -> None:
        self._put(key, data, "overwrite")

    def create_all(self, blobs: Mapping[str, Bytes]) -> None:
        """The first goes alone, since a bucket that refuses it would refuse them all."""

        def create(key: str) -> None:
            if not errors:
                try:
                    self.create(key, blobs[key])
                except OSError as error:
                    errors.append(error)
            advance()

        keys, errors = list(blobs), list[OSError]()
        for some in keys[:1], keys[1:]:
            in_parallel(on_behalf(create), some, _WRITTEN_TOGETHER)
        if errors:
            raise errors[0]

    def replace(self, key: str, data: Bytes) -> None:
        self._put(key, data, getattr(self._here, "seen", {}).pop(key, "overwrite"))

    def replace_all(self, blobs: Mapping[str, Bytes]) -> None:
        for key, data in blobs.items():
            self.replace(key, data)

    def make_folder(self, key: str) -> None:
        """A bucket has no folders."""

    def sync_folder(self, *keys: str) -> None:
        """A bucket has no folders."""

    @_outlasting_pauses
    def sizes(self, key: str) -> dict[str, int]:
        with _as_os_errors():
            if key.count("/") < 2:
                listing = obstore.list_with_delimiter(self._store, key)
                paths = dict.fromkeys(listing["common_prefixes"], 0)
                paths |= {blob["path"]: blob["size"] for blob in listing["objects"]}
            else:  # an array's chunks, of which there may be a million
                paths = {}
                for blobs in obstore.list(self._store, key, chunk_size=1000):
                    paths |= {blob["path"]: blob["size"] for blob in blobs}
                    advance()
        return {path.rpartition("/")[2]: size for path, size in paths.items()}

    def names(self, key: str) -> list[str]:
        return list(self.sizes(key))

    @_outlasting_pauses
    def tags(self, key: str) -> dict[str, str]:
        """Return the tag of each blob in a folder, which changes with its contents."""
        tags: dict[str, str] = {}
        with _as_os_errors():
            for blobs in obstore.list(self._store, key, chunk_size=1000):
                tags |= {x["path"].rpartition("/")[2]: _tag(x) for x in blobs}
        return tags

    @contextlib.contextmanager
    def only_if_tagged(self, tag: str) -> Iterator[None]:
        """Make the block's one read raise `Refused`, if its blob has another tag."""
        with self.locked():
            yield
            if [_tag(x) for x in self._here.seen.values() if x != "create"] != [tag]:
                raise Refused("it has changed")

    @_outlasting_pauses
    def age(self, key: str) -> float:
        with _as_os_errors():
            return time.time() - obstore.head(self._store, key)["last_modified"].timestamp()

    def room(self) -> float:
        return math.inf

    @_outlasting_pauses
    def remove(self, key: str) -> None:
        with _as_os_errors():
            if VERSION.fullmatch(key.removeprefix("versions/")):
                self._delete([f"{key}/{HEADER}"])
            for blobs in obstore.list(self._store, key, chunk_size=1000):
                self._delete([blob["path"] for blob in blobs])
            self._delete([key])

    def _delete(self, keys: list[str]) -> None:
        """Delete those that exist. In Google's buckets, an absent one ends a batch."""
        try:
            obstore.delete(self._store, keys)
        except FileNotFoundError:
            for key in keys if len(keys) > 1 else ():
                self._delete([key])
        advance()

    @contextlib.contextmanager
    def locked(self) -> Iterator[None]:
        self._here.seen = {}
        try:
            yield
        finally:
            del self._here.seen

    @_outlasting_pauses
    def _put(self, key: str, data: Bytes, mode: Any) -> None:
        with _as_os_errors():
            options = {"mode": mode, "attributes": self._attributes}
            obstore.put(self._store, key, memoryview(data), use_multipart=False, **options)


def _tag(meta: Any) -> str:
    return str(meta.get("e_tag") or "").strip('"')


@contextlib.contextmanager
def _as_os_errors() -> Iterator[None]:
    began = time.monotonic()
    try:
        with borrowed_threads.turn_of("worker"):
            yield
    except (AlreadyExistsError, PreconditionError) as error:
        raise Conflict(str(error)) from None
    except BaseError as error:
        reason = str(error).partition("\n")[0]
        if time.monotonic() - began > _SILENCE:
            raise TimeoutError(errno.ETIMEDOUT, reason) from None
        raise OSError(reason) from None
