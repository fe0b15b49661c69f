"""Whether a membership that was being changed is still the one to read.

Disks that accepted a next membership, and missed the end of the change, may be enough for a read of
the old one. But their records are out of date if the next one's other members have gone on alone.
"""

from collections.abc import Collection, Iterable, Mapping

from skerry.io.store.protocol.terms import Busy, Document, Membership, NoQuorum, Procedure, ask
from skerry.io.store.protocol.voter import is_blank


def check_replies(membership: Membership, replies: Mapping[str, Document]) -> Procedure[None]:
    """Those of a read. A disk that has replied has not moved on, and others are asked if needed."""
    for successor in successors(membership, replies.values()):
        others = [disk for disk in successor.members if disk not in replies]
        if len(others) >= successor.to_write:
            _check(membership, successor, (yield from ask(others, "seat")), replies)


def check_voter_states(
    membership: Membership, voter_states: Mapping[str, Document], dead: Collection[str] = ()
) -> None:
    """Those of a survey. Someone has sworn that the `dead` will never return."""
    for successor in successors(membership, voter_states.values()):
        _check(membership, successor, voter_states, dead)


def successors(membership: Membership, answers: Iterable[Document]) -> list[Membership]:
    proposed = {Membership.of(answer["next"]) for answer in answers if answer.get("next")}
    return sorted(x for x in proposed if x.epoch > membership.epoch)


def _check(
    membership: Membership,
    successor: Membership,
    voter_states: Mapping[str, Document],
    known: Collection[str],
) -> None:
    """A change marks every disk that it finds, so a blank one may have taken part and forgotten."""
    if not all(
        membership.follows(Membership.of(voter_state["roster"]))
        for voter_state in voter_states.values()
    ):
        raise Busy("the membership is being changed")
    heard = {
        *known,
        *(disk for disk, voter_state in voter_states.items() if not is_blank(voter_state)),
    }
    if len(unheard := [x for x in successor.members if x not in heard]) >= successor.to_write:
        remedy = (
            "stop them, and run `skerry store repair STORE --forget DISK` with each"
            if membership.epoch
            else "delete records/roster on the others, as the store was only being founded"
        )
        raise NoQuorum(
            f"a change of the voting disks was cut short, and these may have later saves, but are "
            f"away or empty: {', '.join(unheard)}. Start them. If their data is gone for good, "
            f"{remedy}"
        )
