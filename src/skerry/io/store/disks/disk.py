"""Everything that can be asked of one disk.

records/roster, records/<key>     the voter's documents
versions/<key>-<commit ID>/           a Zarr group, with this disk's share of its chunks
manifests/<key>-<commit ID>/          the list of that version's arrays, in numbered parts
leases/<key>-<commit ID>              rewritten every second while that save is running
pins/<key>-<commit ID>.<holder>       that version is being read; empty, or a copy's age when made
retired/<key>-<commit ID>             its record, if it was replaced while pinned; repair needs that
readers/<key>                     with whom a name was last shared; see guard.py
folders                           more folders for versions, or whose this one is; see `Folders`
.skerry-checked                   rewritten by a server, to see that the drive can write
.skerry-clock                     rewritten to learn the time by the disk's own clock
.skerry-scrubbed                  rewritten when every chunk of the store has been read
writers/, ballast*                a folder's lock, and room put by for records; see `Folder`
"""

import contextlib
import errno
import hashlib
import itertools
import math
import os
from collections import Counter, deque
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from functools import partial
from pathlib import Path
from typing import Any

from skerry.io.store.disks.documents import READERS, RETIRED, StoredDocuments
from skerry.io.store.disks.drives import Folders
from skerry.io.store.disks.stalls import advance, unless_hung
from skerry.io.store.disks.tree import browsing
from skerry.io.store.disks.volume import MANIFESTS, Append, Bytes, Folder, Volume, atomically
from skerry.io.store.format import shards
from skerry.io.store.format.keys import (
    BUCKETS,
    IN_VERSION,
    PIN,
    STAGED_WRITE,
    VERSION,
    checked,
    kept_key,
    pinned_version,
    split_version,
    staged_write_of,
)
from skerry.io.store.protocol.records import NOTHING
from skerry.io.store.protocol.terms import MOVED, Document, Membership
from skerry.io.store.protocol.voter import VOTER_STATE, Refused, Voter
from skerry.net import rooms
from skerry.system.linux import birth_of, has_lasting_inodes
from skerry.system.threads import in_parallel
from skerry.units import MiB

_MOST_LET_GO = 10_000  # pins whose end is remembered, for a disk that was away then
_MOST_WRITERS = 128  # processes that fill one disk at once
_RUNNING = 5.0  # seconds since a lease was renewed
_RENEWED_PIN = 30.0  # and since a pin was, if its driver is awake
_FRESH_VOTER_STATE = 3600.0  # seconds, after which a commit writes the membership again
_LEFT_BEHIND = 3600.0  # seconds since a file's staged write was written to
_LOOKS = "get", "sizes", "get_manifest", "hash_manifest"  # each begins with a path in a version
_MOST_READ = 8 * MiB  # for one answer to many of those
_READ_TOGETHER = 64  # records, from a bucket
_CLOCK, _SCRUBBED = ".skerry-clock", ".skerry-scrubbed"


class Disk:
    _METHODS = frozenset(
        {"begin", "renew", "finish", "drop", "versions", "sizes", "put", "repair", "is_sound"}
        | {"room", "is_busy", "pin", "unpin", "pins", "retire", "retired", "append", "abandon"}
        | {"note_scrub", "since_scrub", "put_manifest", "get_manifest", "hash_manifest", "many"}
        | {"uncache", "note_readers", "readers", "recount", "finish_all", "entry_if_tagged"}
    )

    def __init__(
        self, where: str, is_private: bool = False, need_mount: Callable[[], object] = bool
    ) -> None:
        self._need_mount = need_mount
        self._where, self._volume = where, _volume_at(where, is_private)
        if is_private and isinstance(self._volume, Folders):
            self._volume.note_at_start()
        self._documents = StoredDocuments(self._volume, is_private)
        self._voter = Voter(self._documents, _side_by_side if where.startswith("s3://") else map)
        self._at = ""
        self._timeouts: list[TimeoutError] = []  # that nobody has been told of
        self._let_go = deque[str](maxlen=_MOST_LET_GO)
        self._unmeasured = 0.0  # bytes that may be added to files before the room is measured again

    def watch_drives(self, grace: float) -> None:
        """For its server to call once. A drive may pause for `grace` seconds, and not be sick."""
        if isinstance(self._volume, Folders):
            self._volume.watch(self._need_mount, grace)

    def call(self, method: str, *arguments: Any, into: rooms.Room = None) -> Any:
        """The one way in, for this machine and for others. `into` is room for a chunk."""
        if self._timeouts:
            with contextlib.suppress(IndexError):
                raise self._timeouts.pop()

        def work() -> Any:
            if method in ("get", "append"):  # They make no folder, and `finish` counts the files.
                return self._call(method, arguments, into)
            self._need_mount()
            answer = self._call(method, arguments, into)
            self._need_mount()
            return answer

        return unless_hung(work, is_one_of_many=method in ("get", "put", "append"))

    def _call(self, method: str, arguments: tuple[Any, ...], into: rooms.Room) -> Any:
        if method == "get":
            return self._get(rooms.of(into), *arguments)
        if method in self._METHODS:
            return getattr(self, method)(*arguments)
        if method == "contents":
            versions = filter(VERSION.fullmatch, self._volume.sizes("versions"))
            return self._voter.contents() | {"versions": list(map(split_version, versions))}
        if method in Voter.READS:
            with browsing():
                reply = (
                    self._voter_state()
                    if method == "seat"
                    else self._voter.answer(method, *arguments)
                )
            return reply if reply == MOVED else reply | {"at": self._place()}
        if method not in Voter.WRITES:
            raise PermissionError(f"a disk has no method {method!r}")
        if method == "accept":
            return self._accept(*arguments)
        is_new = method in ("reserve", "promise") and self._is_uncounted(arguments[1])
        reply = atomically(self._volume, partial(self._voter.answer, method, *arguments))
        if is_new:  # In a copy, an entry that was not counted could stand for one that is missing.
            with self._after_a_commit():
                atomically(self._volume, self._rewrite_voter_state)
        return reply

    def _is_uncounted(self, key: str) -> bool:
        with contextlib.suppress(Refused):
            return bool(self._documents.counted) and not self._documents.get(key)
        return False

    def _voter_state(self) -> Document:
        voter_state = self._voter.seat()
        if isinstance(self._volume, Folders):
            voter_state = voter_state | self._volume.troubles()
        if self._documents.lacking():
            voter_state = voter_state | {"lacks_records": True}
        if copied := self._documents.copied_pins():
            voter_state = voter_state | {"copied_pins": copied}
        return voter_state

    def _place(self) -> str:
        """It stands for where this disk is; see protocol/copy_detection.py."""
        if self._at or not isinstance(self._volume, Folder):
            return self._at
        path = hashlib.sha256(os.fsencode(os.path.realpath(self._where))).hexdigest()[:16]
        try:
            status = os.stat(self._where)
        except FileNotFoundError:
            return path
        is_known = has_lasting_inodes(self._where)  # so every machine sees the same
        self._at = path + f" {status.st_ino:x}-{birth_of(self._where):x}" * is_known
        return self._at

    def _get(
        self,
        into: memoryview | None,
        key: str,
        _ticket: str = "",
        start: int = 0,
        length: int | None = None,
        is_direct: bool = False,
    ) -> Bytes:
        if length is None:
            return self._volume.read(_path(key), into)
        if not 0 <= length <= shards.LONGEST_READ:
            raise OSError(errno.EMSGSIZE, "that is too much to read at once")
        return self._volume.read_part(_path(key), start, length, is_direct, into)

    def _accept(self, membership: Sequence[Any], key: str, commit_id: str, record: Document) -> Any:
        """The pins are read afterwards, since whoever pins later will see the new record."""

        def change() -> Any:
            with contextlib.suppress(Refused):
                old = (self._documents.get(key) or {}).get("record")
                if old:
                    replaced[old["version"]] = old
            return self._voter.answer("accept", membership, key, commit_id, record)

        replaced: dict[str, Document] = {}
        reply = atomically(self._volume, change)
        for version, old in (x for x in replaced.items() if x[1]["arrays"] is not None):
            with self._after_a_commit():  # repair brings it from another disk
                is_gone = reply != MOVED and (reply["record"] or old)["version"] != version
                pins = filter(PIN.fullmatch, self._volume.sizes("pins") if is_gone else ())
                for folder in set(map(pinned_version, pins)):
                    own_key, own_commit_id = split_version(folder)
                    if own_commit_id == version and key in (own_key, kept_key(folder)):
                        self.retire(folder, old)
        with self._after_a_commit():
            if not self._timeouts and (
                (self._documents.counted and not replaced)
                or self._documents.age(VOTER_STATE) > _FRESH_VOTER_STATE
            ):
                atomically(self._volume, self._rewrite_voter_state)
        return reply

    @contextlib.contextmanager
    def _after_a_commit(self) -> Iterator[None]:
        """It stands whatever fails. The next call hears of a timeout, or it would wait as long."""
        try:
            yield
        except TimeoutError as error:
            self._timeouts = [error]
        except OSError:
            pass

    def _rewrite_voter_state(self, forgives: bool = False) -> None:
        """Every save needs the membership, so a purge of old files must not find it older than
        they."""
        if voter_state := self._documents.get(VOTER_STATE):
            self._documents.put(VOTER_STATE, voter_state, forgives)

    def recount(self) -> None:
        atomically(self._volume, partial(self._rewrite_voter_state, forgives=True))

    def entry_if_tagged(self, key: str, tag: str) -> Document | None:
        """Return a key's entry in a bucket, unless it is damaged or has lost this tag."""
        from skerry.io.store.disks.bucket import Bucket

        if isinstance(self._volume, Bucket):
            with contextlib.suppress(Refused), self._volume.only_if_tagged(tag):
                return self._documents.get(key)
        return None

    def close(self) -> None:
        """Like a link, but there is nothing to close."""

    def begin(self, metadata: Mapping[str, str]) -> None:
        """Make a version's folders, with Zarr's metadata in them. `finish` syncs the folders."""
        self._volume.create_all({_path(key): text.encode() for key, text in metadata.items()})
        folders = {key.rpartition("/")[0] for key in metadata}
        counts = Counter(map(str.lower, folders))
        for folder in (x for x in sorted(folders) if counts[x.lower()] > 1):
            version, _, name = folder.rpartition("/")
            if name not in self.sizes(version):
                raise OSError(
                    errno.EEXIST,
                    f"its file system ignores case, so it cannot keep the key {name!r} apart from "
                    f"another of this save; rename one of them",
                )

    def renew(self, version: str) -> None:
        self._volume.make_folder("leases")
        self._volume.make_folder("pins")  # now, since by the time of a load there may be no room
        self._volume.create(f"leases/{checked(VERSION, version)}", b"")

    def finish(self, folder: str, strays: Sequence[str] = ()) -> int:
        """Sync a folder of chunks, and count them. Nobody waited for `strays` to be written."""
        return self.finish_all({folder: strays})[0]

    def finish_all(self, strays: Mapping[str, Sequence[str]]) -> list[int]:
        """`finish` each of these folders. Those above them are synced only once."""
        for folder, names in strays.items():
            for name in names:
                self._volume.remove(_path(f"{folder}/{name}"))
                advance()
        self._volume.sync_folder(*map(_path, strays))
        with browsing():
            return list(map(self._count, strays, strays.values()))

    def _count(self, folder: str, strays: Sequence[str]) -> int:
        listing = (
            volume.synced_names if isinstance(volume := self._volume, Folders) else volume.names
        )
        names = set(listing(_path(folder))) - set(strays)
        staged_writes = {name for name in names if name.endswith(STAGED_WRITE)}
        for name in staged_writes:  # of a repair that was cut short
            with contextlib.suppress(OSError):
                if self._volume.age(path := _path(f"{folder}/{name}")) > _LEFT_BEHIND:
                    self._volume.remove(path)
        return sum(name.startswith("c") for name in names - staged_writes)

    def drop(self, version: str, keep_chunks: bool = False) -> None:
        if not keep_chunks:
            self._volume.remove(_path(checked(VERSION, version)))
            self._volume.remove(_manifest(version))
            self._volume.remove(f"{RETIRED}/{version}")
        self._volume.remove(f"leases/{checked(VERSION, version)}")

    def versions(self, key: str = "") -> dict[str, float]:
        """Each version here, or of one key, and the seconds since its saver was last heard from."""
        if isinstance(self._volume, Folders):  # Every commit and every look by repair comes here.
            self._volume.renew_own_files(older_than=_FRESH_VOTER_STATE)
        names = [x for top in ("versions", MANIFESTS, RETIRED) for x in self._named(top, key)]
        ages = dict.fromkeys(names, math.inf)
        for version in self._named("leases", key):
            with contextlib.suppress(FileNotFoundError):
                ages[version] = self._volume.age(f"leases/{version}")
        return self._by_one_clock(ages, _RUNNING)

    def _named(self, folder: str, key: str) -> list[str]:
        return [x for x in self._volume.names(folder) if x.startswith(key) and VERSION.fullmatch(x)]

    def put_manifest(self, version: str, store: str, number: int, part: Bytes) -> None:
        """It must end up in that store, and not under its mount point."""
        self._volume.make_folder(folder := _manifest(version))
        self._volume.replace(f"{folder}/{number:d}", part)
        if Membership.of(self._voter.seat()["roster"]).store != store:
            raise Refused("this disk does not have the store's membership")
        self._volume.sync_folder(folder)

    def get_manifest(self, version: str, number: int, _ticket: str = "") -> Bytes:
        return self._volume.read(f"{_manifest(version)}/{number:d}")

    def hash_manifest(self, version: str, parts: int) -> str:
        """Its SHA-256, or nothing if a part is missing."""
        digest = hashlib.sha256()
        with contextlib.suppress(FileNotFoundError):
            for number in range(parts):
                try:
                    digest.update(self.get_manifest(version, number))
                except OSError as error:
                    if error.errno != errno.EIO:  # A bad sector counts as damage, to be mended.
                        raise
                    break
                advance()
            return digest.hexdigest()
        return ""

    def retire(self, version: str, record: Document) -> None:
        self._documents.put(checked(VERSION, version), record)

    def retired(self) -> dict[str, Document]:
        records = {}
        for version in filter(VERSION.fullmatch, self._volume.sizes(RETIRED)):
            with contextlib.suppress(Refused):
                if record := self._documents.get(version):
                    records[version] = record
        return records

    def note_readers(self, lists: Mapping[str, tuple[str, Sequence[str]]]) -> None:
        """Keep each version of a list of readers, by its record's key, unless a later is here."""

        def is_news(key: str) -> bool:
            return bool(self.readers(key)["version"] < lists[key][0])

        def change(key: str) -> None:
            if is_news(key):
                self._documents.put(READERS + key, dict(zip(("version", "readers"), lists[key])))

        for key in filter(is_news, lists):
            atomically(self._volume, partial(change, key))

    def readers(self, key: str) -> Document:
        with contextlib.suppress(Refused):  # Repair writes it again.
            return self._documents.get(READERS + key) or NOTHING
        return NOTHING

    def pin(self, names: Iterable[str], ages: Sequence[float] = ()) -> list[str]:
        """`ages` are for copies of other disks' pins, which making a copy must not renew.

        It returns those that their holders are known to have let go.
        """
        self._volume.make_folder("pins")
        for name, age in zip(names, itertools.chain(ages, itertools.repeat(0.0))):
            self._volume.create(f"pins/{checked(PIN, name)}", b"%d" % age if age >= 1 else b"")
            advance()
        return sorted(set(names).intersection(self._let_go.copy()))

    def unpin(self, names: Sequence[str], is_by_holder: bool = False) -> None:
        for name in names:
            self._volume.remove(f"pins/{checked(PIN, name)}")
            advance()
        self._let_go.extend(names if is_by_holder else ())

    def pins(self, holder: str = "") -> dict[str, float]:
        """Each pin here, or each of one holder's, and the seconds since it was renewed."""
        ages = {}
        sizes = self._volume.sizes("pins")
        for name in filter(PIN.fullmatch, sizes):
            with contextlib.suppress(FileNotFoundError):
                if holder in name:
                    older = self._volume.read(f"pins/{name}") if 0 < sizes[name] < 12 else b""
                    ages[name] = self._volume.age(f"pins/{name}") + int(
                        older if older.isdigit() else 0
                    )
            advance()
        return self._by_one_clock(ages, _RENEWED_PIN)

    def _by_one_clock(self, ages: dict[str, float], usual: float) -> dict[str, float]:
        """A bucket or a file server dates files by its own clock, and ages are taken by ours.

        So before an unusual age is believed, that of a file which is new is taken from it.
        """
        error = 0.0
        if any(age < -1 or usual < age < math.inf for age in ages.values()):
            with contextlib.suppress(OSError):  # Whoever may only read can clear nothing away.
                self._volume.create(_CLOCK, b"")
                error = self._volume.age(_CLOCK)
        return {name: age - error for name, age in ages.items()}

    def note_scrub(self) -> None:
        self._volume.create(_SCRUBBED, b"")

    def since_scrub(self) -> float:
        """Seconds, by a clock that need only be right to within an hour or so."""
        return self._volume.age(_SCRUBBED)

    def room(self) -> float:
        return self._volume.room()

    def is_busy(self) -> bool:
        """Whether a save is running, or half this machine's cores are at work or wait for disks."""
        words = Path("/proc/stat").read_text().split()
        tasks = sum(int(words[words.index(x) + 1]) for x in ("procs_running", "procs_blocked"))
        return 2 * (tasks - 1) >= (os.cpu_count() or 1) or any(
            age < _RUNNING for age in self.versions().values()
        )

    def sizes(self, folder: str) -> dict[str, int]:
        return self._volume.sizes(_path(folder))

    def many(self, method: str, requests: Sequence[Sequence[Any]]) -> list[Any]:
        """The answer to each request, or None if it fails or there is no more room for it."""
        if method not in _LOOKS:
            raise PermissionError(f"{method!r} is not allowed among many")
        answers, size = list[Any]([None] * len(requests)), 0
        with browsing():
            for number, arguments in enumerate(requests):
                try:
                    answer = self._call(method, tuple(arguments), None)
                except (TimeoutError, ConnectionError):  # The waits for a bucket must not add up.
                    raise
                except OSError:
                    continue
                finally:
                    advance()
                if (size := size + len(answer) * (32 if method == "sizes" else 1)) > _MOST_READ:
                    break
                answers[number] = answer if isinstance(answer, str | dict) else bytes(answer)
        return answers

    def put(self, key: str, _checksum: int, data: Bytes) -> None:
        """A whole file. The checksum is for a server, as the data has come a long way to it."""
        self._need_room(data)
        self._volume.create(_path(key), data)

    def repair(self, key: str, _checksum: int, data: Bytes) -> None:
        """The same, in a version that others may be reading."""
        self._need_room(data)
        self._volume.replace(_path(key), data)

    def append(self, key: str, where: Sequence[Any], _checksum: int, data: Bytes) -> str:
        """One piece of a larger file; see `Upload`."""
        try:
            if not Append(*where).start or self._unmeasured < len(data):
                self._need_room(data)
        except OSError:
            self.abandon(key, Append(*where).nonce)
            raise
        self._unmeasured -= len(data)
        return self._volume.append(_path(key), Append(*where), data)

    def abandon(self, key: str, nonce: str) -> None:
        self._volume.remove(_path(staged_write_of(key, nonce)))

    def is_sound(self, key: str, size: int, mark: str, count: int = 0) -> bool:
        file = shards.File(key, size, mark, count)
        if isinstance(self._volume, Folder):
            self._volume.uncache(_path(key))
        return shards.is_sound(file, partial(self._get, None, key, ""), advance)

    def uncache(self, paths: Sequence[str] = ()) -> None:
        """The next read of these files of versions, or else of every record and manifest, is to
        show what is on the drive."""
        if not isinstance(volume := self._volume, Folder):
            return
        with browsing():
            if not (keys := list(map(_path, paths))):
                folders = "records", RETIRED, *map(_manifest, self._named(MANIFESTS, ""))
                keys = [f"{folder}/{name}" for folder in folders for name in volume.names(folder)]
            for key in keys:
                volume.uncache(key)
                advance()

    def _need_room(self, data: Bytes) -> None:
        self._unmeasured = (room := self.room()) / _MOST_WRITERS
        if room < len(data):
            raise OSError(errno.ENOSPC, "No space left on device")


def may_pass(outcome: object) -> bool:
    """Whether a read failed without showing that its file is missing or damaged."""
    return isinstance(outcome, OSError) and not isinstance(outcome, FileNotFoundError)


def _path(key: str) -> str:
    return f"versions/{checked(IN_VERSION, key)}"


def _manifest(version: str) -> str:
    return f"{MANIFESTS}/{checked(VERSION, version)}"


def _side_by_side(read: Callable[[str], Any], keys: Sequence[str]) -> Iterator[Any]:
    """A `map` for a bucket, where each read is a round trip. It ends at the first failure."""
    for start in range(0, len(keys), _READ_TOGETHER):
        for result in in_parallel(read, keys[start : start + _READ_TOGETHER]):
            if isinstance(result, OSError):
                raise result
            yield result
        advance()


def _volume_at(where: str, is_private: bool) -> Volume:
    if not where.startswith(BUCKETS):
        return Folders(where, is_private)
    from skerry.io.store.disks.bucket import Bucket

    return Bucket(where)
