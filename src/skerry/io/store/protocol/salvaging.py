"""Making a store's membership again from its records, each of which says whose it is."""

import zlib
from collections.abc import Mapping, Sequence

from skerry.io.store.protocol import handover, reconfiguration
from skerry.io.store.protocol.reconfiguration import View
from skerry.io.store.protocol.terms import (
    GENERATION,
    Busy,
    Document,
    Membership,
    NoQuorum,
    Procedure,
    ask,
)
from skerry.io.store.protocol.voter import has_records_of, is_behind, is_blank, merged_by_key


def salvage(
    view: View, members: Sequence[str], nonce: str, is_alone: bool = False
) -> Procedure[None]:
    """Give a store whose disks have all lost their membership a new one, with the same identity.

    A store's only disk, which `is_alone`, has all the records that there are.
    """
    contents = yield from _contents(view.voter_states)
    if not is_alone:
        _need_one_whole_store(contents, members)
        _need_the_latest_records(contents)
    entries = (entry for held in contents.values() for entry in held["entries"].values())
    # Records of format 1 have no identity. Their store is given an ancestor, as it may have been a
    # joined one, with saves that were set aside.
    unknown = f"{nonce}+lost.0", 0
    store, generation = max((x["store"] for x in entries if "store" in x), default=unknown)
    # The step is random, so that two parts of a store that are salvaged apart can be told apart.
    epoch = (generation + 1 + zlib.crc32(nonce.encode()) % 2**16) * GENERATION
    yield from reconfiguration.change(
        View(Membership(store), view.voter_states), members, nonce, salvage_at=epoch
    )


def give_up_membership(view: View, members: Sequence[str]) -> Procedure[None]:
    """If too few disks have the membership ever to be read, and a salvage would succeed, clear the
    way for one. That membership may be out of date, so it is not built upon. Every disk must be in
    `view`.
    """
    membership, voter_states = view
    memberships = [membership, *handover.successors(membership, voter_states.values())]
    if (
        not membership.epoch
        or any(View(x, voter_states).absent for x in memberships)
        or _can_be_read(view)
    ):
        return
    try:
        _need_one_whole_store(contents := (yield from _contents(voter_states)), members)
    except Busy:
        raise
    except NoQuorum:
        return
    if all(_has_every_record(x, contents) for x in memberships):
        yield from _resign(
            {
                disk: voter_state
                for disk, voter_state in voter_states.items()
                if _membership(voter_state).epoch
            }
        )


def _can_be_read(view: View) -> bool:
    membership, voter_states = view
    try:
        handover.check_voter_states(membership, voter_states)
    except NoQuorum:
        return False
    own = [voter_states[member] for member in membership.members]
    return (
        sum(has_records_of(x, membership) or is_behind(x, membership) for x in own)
        >= membership.to_read
    )


def _has_every_record(membership: Membership, contents: Mapping[str, Document]) -> bool:
    """Whether as many voters know each name as a read needs. A former voter's records are old."""
    known = merged_by_key(x["entries"] for x in contents.values())
    begun = {key for x in contents.values() for key, _ in x["versions"]}
    return all(
        sum(key in contents[member]["entries"] for member in membership.members)
        >= membership.to_read
        for key, entry in known.items()
        if entry["record"] or key in begun
    )


def _resign(voter_states: Mapping[str, Document]) -> Procedure[None]:
    """The oldest membership goes first, or it might be left to pass for the latest."""
    for disk in sorted(
        voter_states, key=lambda disk: (_membership(voter_states[disk]).epoch, disk)
    ):
        if not (yield from ask([disk], "resign", _membership(voter_states[disk]))):
            raise NoQuorum(f"the membership on {disk} is of no more use, but could not be cleared")
    raise Busy("the membership is being changed")


def _contents(voter_states: Mapping[str, Document]) -> Procedure[dict[str, Document]]:
    """The voter states are seen a second time, which shows that they were all so at one moment."""
    replies = yield from ask(sorted(voter_states), "contents")
    if unheard := sorted(voter_states.keys() - replies.keys()):
        raise NoQuorum(
            f"rosters have been lost, and these disks did not show their records: "
            f"{', '.join(unheard)}"
        )
    if any(
        _state(replies[disk]["seat"]) != _state(voter_state)
        for disk, voter_state in voter_states.items()
    ):
        raise Busy("the membership is being changed")
    return replies


def _need_one_whole_store(contents: Mapping[str, Document], members: Sequence[str]) -> None:
    reconfiguration.salvaged(contents, members)
    known = merged_by_key(x["entries"] for x in contents.values())
    recorded = {(key, x["record"]["version"]) for key, x in known.items() if x["record"]}
    groups: dict[object, list[str]] = {}
    tables = [held["entries"] for held in contents.values()]
    for disk, held in sorted(contents.items()):
        # A disk with no vote has no records, and belongs here if one of its versions has one.
        versions = {(key, version) for key, version in held["versions"]}
        if held["entries"] or (versions and not versions & recorded):
            groups.setdefault(_identity(held["entries"], tables), []).append(disk)
    if len(groups) > 1:
        listed = "; ".join(sorted(map(", ".join, groups.values())))
        raise NoQuorum(
            f"no disk has a sound membership, and these show no common identity, so they may "
            f"belong to different stores ({listed}). Take the strangers away, but do not empty "
            "them. If you "
            f"are sure that a disk is only out of date, replace its records folder with a copy of "
            f"an up-to-date disk's"
        )


def _identity(entries: Mapping[str, Document], tables: Sequence[Mapping[str, Document]]) -> object:
    """Records of format 1 have none, so such a disk goes only with those whose records all equal
    its own. Some of those may have been given an identity since, as that is done disk by disk."""
    commit_ids = _commit_ids(entries)
    for table in (entries, *(x for x in tables if _commit_ids(x) == commit_ids)):
        if stores := frozenset(entry["store"][0] for entry in table.values() if "store" in entry):
            return stores
    return commit_ids


def _commit_ids(entries: Mapping[str, Document]) -> frozenset[tuple[str, str]]:
    return frozenset((key, entry["stamp"]) for key, entry in entries.items())


def _need_the_latest_records(contents: Mapping[str, Document]) -> None:
    """Chunks above a name's record are of a save that never returned, or of one whose records have
    gone. Nothing tells which, and they would be deleted after the salvage."""
    known = merged_by_key(x["entries"] for x in contents.values())
    for key, version in sorted({tuple(v) for x in contents.values() for v in x["versions"]}):
        if key in known and version > known[key]["stamp"]:
            raise NoQuorum(
                f"no disk has a sound membership, and versions/{key}-{version} may be a save whose "
                f"records have gone. Mount every drive, or restore records/{key} from a backup "
                f"made after that save. If it never returned, or to give it up, delete that "
                f"folder on every disk"
            )


def _state(voter_state: Document) -> tuple[Membership, bool, bool]:
    return _membership(voter_state), voter_state["caught_up"], is_blank(voter_state)


def _membership(voter_state: Document) -> Membership:
    return Membership.of(voter_state["roster"])
