"""What one save wrote, and the copies of the manifest that lists its arrays."""

import contextlib
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

from skerry.errors import StoreError
from skerry.io.store.disks.disk import may_pass
from skerry.io.store.disks.disk_pool import DiskPool
from skerry.io.store.disks.link import MANY
from skerry.io.store.format import format2
from skerry.io.store.format.keys import kept_name, split_version, version_folder
from skerry.io.store.format.labels import Labels
from skerry.io.store.format.manifest import Saved
from skerry.io.store.format.schema import Digest, Record, TooNew
from skerry.io.store.protocol import manifests
from skerry.io.store.protocol.reconfiguration import View
from skerry.io.store.protocol.terms import Document, Membership, NoQuorum

Label = str | None  # an array's key in a saved dict, or None if it was saved alone

MOST_COPIES = 3  # The voters can spare no more than two machines.
MANIFEST_AWAY = "its manifest cannot be read for now"
_MANIFEST_LOST = "its manifest is missing or damaged"


class NoManifest(NoQuorum):
    """No disk gave a sound copy. The version may have been replaced just now."""


class Unreadable(StoreError):
    """A record or a manifest is undamaged, but makes no sense to this release."""

    why = ""

    @classmethod
    def of(cls, name: str, cause: ValueError) -> "Unreadable":
        is_too_new = isinstance(cause, TooNew)
        why = TooNew.REMEDY if is_too_new else "its record makes no sense"
        error = cls(f"cannot load {name!r}: {why}{', for' if is_too_new else ':'} {cause}")
        error.why = why
        return error


class Version(NamedTuple):
    """It never changes, but it goes when a newer one has been committed."""

    name: str
    folder: str
    arrays: dict[Label, Saved]
    ticket: str = ""  # shows the disks that its owner has shared it with whoever found it
    manifest: Digest | None = None  # None in format 1, whose record lists the arrays itself
    labels: Labels | None = None  # of a dataset. They come with the arrays.

    @classmethod
    def of(cls, name: str, key: str, record: Document) -> "Version":
        """If it has a manifest, its arrays are left for `read_manifest`."""
        try:
            parsed = Record.of(record)
        except ValueError as error:
            raise Unreadable.of(name, error) from None
        folder = version_folder(key, parsed.version)
        if isinstance(parsed.arrays, Digest):
            return cls(name, folder, {}, parsed.ticket, parsed.arrays)
        if parsed.arrays and parsed.name == kept_name(parsed.version):
            folder = parsed.arrays[0][1].folder.partition("/")[0]
        arrays = {label: saved.with_recorded_cuts() for label, saved in parsed.arrays or ()}
        return cls(name, folder, arrays, parsed.ticket)

    def opened(self, manifest: bytes) -> "Version":
        """Return this version with what its manifest holds. Raises `ValueError`."""
        arrays = format2.decode(manifest, self.folder)
        return self._replace(arrays=arrays, labels=format2.labels_in(manifest))

    @property
    def is_set_aside(self) -> bool:
        """Whether it lost its name when an earlier release joined two stores."""
        return self.name.endswith(kept_name(split_version(self.folder)[1]))

    @property
    def nbytes(self) -> int:
        return sum(saved.nbytes for saved in self.arrays.values())

    @property
    def copies(self) -> int:
        """How many it was saved with. Every file has as many homes."""
        homes = next((saved.homes[0] for saved in self.arrays.values() if saved.homes), ())
        return min(len(homes), MOST_COPIES)

    @property
    def disks(self) -> set[str]:
        """Those that it was meant to go to."""
        return {disk for saved in self.arrays.values() for homes in saved.homes for disk in homes}

    def by_folded_case(self) -> dict[str, list[Saved]]:
        """Arrays that some file systems would give one folder. A disk is always told of them
        together, so that it can refuse; see `Disk.begin`."""
        groups: dict[str, list[Saved]] = {}
        for saved in self.arrays.values():
            groups.setdefault(saved.folder.lower(), []).append(saved)
        return groups


def write_manifest(
    disk_pool: DiskPool,
    membership: Membership,
    version: Version,
    copies: int,
    racks: Mapping[str, str],
) -> Digest:
    text = format2.encode(membership.store, version.folder, copies, version.arrays, version.labels)
    try:
        format2.decode(text, version.folder)
    except ValueError as error:
        raise StoreError(
            f"cannot save {version.name!r}, as it could not be loaded: {error}. Any earlier "
            f"version is unharmed"
        ) from None
    disk_pool.run(
        manifests.write(membership, version.folder, format2.parts_of(text), copies, racks)
    )
    return format2.digest_of(text)


def read_manifest(disk_pool: DiskPool, view: View, version: Version) -> Version:
    """The version with its arrays."""
    if not version.manifest:
        return version
    text = _sound_copy(disk_pool, view, version, version.manifest)
    try:
        return version.opened(text)
    except ValueError as error:
        raise Unreadable.of(version.name, error) from None


def in_batches(versions: Sequence[Version]) -> Iterator[list[Version]]:
    """Those of one batch have manifests that fit in one part together, unless it has only one."""
    batch, total = list[Version](), 0
    for version in versions:
        size = version.manifest.size if version.manifest else 0
        if batch and (total + size > format2.PART or len(batch) == MANY):
            yield batch
            batch, total = [], 0
        batch.append(version)
        total += size
    if batch:
        yield batch


def read_manifests(disk_pool: DiskPool, view: View, batch: Sequence[Version]) -> dict[str, Version]:
    """Those that the voters give with no trouble, by folder. `read_manifest` tries harder."""
    opened: dict[str, Version] = {}
    left = [x for x in batch if x.manifest and x.manifest.size <= format2.PART]
    for disk in (member for member in view.membership.members if member in view.voter_states):
        texts = disk_pool.ask_many("get_manifest", {disk: [(x.folder, 0, x.ticket) for x in left]})
        for x, text in zip(left, texts[disk], strict=True):
            if text and format2.digest_of(text) == x.manifest:
                with contextlib.suppress(ValueError):
                    opened[x.folder] = x.opened(text)
        if disk in disk_pool.silent or not (left := [x for x in left if x.folder not in opened]):
            break
    return opened


def unevenly_held(disk_pool: DiskPool, view: View, versions: Sequence[Version]) -> list[Version]:
    """Those of whose manifest some voter in the view does not show a sound copy."""
    digests = [(x, x.manifest) for x in versions if x.manifest]
    asked = [(x.folder, format2.count_parts(digest)) for x, digest in digests]
    voters = (member for member in view.membership.members if member in view.voter_states)
    answers = disk_pool.ask_many("hash_manifest", dict.fromkeys(voters, asked)).values()
    return [x for (x, digest), *held in zip(digests, *answers) if set(held) != {digest.sha256}]


def mend_manifest(disk_pool: DiskPool, view: View, version: Version) -> None:
    """Bring it to each voter that has no sound copy."""
    if not (digest := version.manifest):
        return
    held = _digests(disk_pool, view, version.folder, digest)
    if lacking := [disk for disk in held if held[disk] != digest.sha256]:
        with contextlib.suppress(NoManifest):
            parts = format2.parts_of(_sound_copy(disk_pool, view, version, digest))
            disk_pool.run(manifests.copy_to(lacking, view.membership, version.folder, parts))


def manifest_risk(disk_pool: DiskPool, view: View, version: Version, copies: int) -> str:
    """Why it is not safe from the loss of a machine, if it is not."""
    if not (digest := version.manifest):
        return ""
    held = _digests(disk_pool, view, version.folder, digest)
    if damaged := [disk for disk in held if held[disk] not in ("", digest.sha256)]:
        return f"its manifest on {', '.join(damaged)} is damaged"
    if disk_pool.count_machines(disk for disk in held if held[disk]) < copies:
        return "too few machines have its manifest"
    if manifests.is_in_one_rack([disk for disk in held if held[disk]], view.membership, view.racks):
        return "its manifest is in one rack"
    return ""


def find_digest(disk_pool: DiskPool, disks: Sequence[str], folder: str) -> Digest | None:
    """That of a manifest whose record has gone, by most of the copies that make sense."""
    texts = Counter[bytes]()
    for disk, first in disk_pool.ask(disks, "get_manifest", folder, 0, "").items():
        parts = [bytes(first)]
        with contextlib.suppress(OSError):
            while len(parts[-1]) == format2.PART:
                parts.append(bytes(disk_pool.call(disk, "get_manifest", folder, len(parts), "")))
        with contextlib.suppress(ValueError):
            format2.decode(text := b"".join(parts), folder)
            texts[text] += 1
    return format2.digest_of(texts.most_common(1)[0][0]) if texts else None


def _digests(disk_pool: DiskPool, view: View, folder: str, digest: Digest) -> dict[str, str]:
    return disk_pool.ask(
        view.membership.members, "hash_manifest", folder, format2.count_parts(digest)
    )


def _sound_copy(disk_pool: DiskPool, view: View, version: Version, digest: Digest) -> bytes:
    """The voters are asked first. The other disks may have voted when it was written."""
    why = MANIFEST_AWAY if view.absent else _MANIFEST_LOST
    for disk in sorted(view.voter_states, key=lambda disk: disk not in view.membership.members):
        try:
            text = b"".join(
                disk_pool.call(disk, "get_manifest", version.folder, number, version.ticket)
                for number in range(format2.count_parts(digest))
            )
        except OSError as error:
            why = MANIFEST_AWAY if may_pass(error) else why
            if isinstance(error, TimeoutError):  # The waits for other silent ones must not add up.
                disk_pool.ask(list(view.voter_states), "seat")
        else:
            if format2.digest_of(text) == digest:
                return text
    raise NoManifest(why)
