"""Every interleaving of the real protocol code, on disks that are dicts.

A step is one message reaching one disk. Any process may stop for ever at any step, so every state
is a crash, and in every state a load is tried with any disks missing. The faults:

- each round may lose its message to any one disk, or that disk's answer;
- once, one disk forgets everything, or goes back to how it was at any earlier moment. From then on
  it is the only one that may fail to answer, which is promise 3's "one at a time". A scenario
  may also have that disk refuse some writes all along, as one that is full does;
- or instead, a store's only disk loses its membership and keeps its records, and is founded again.

A scenario may begin with two stores, which have each saved the name. Whatever is done where they
meet, no disk of one may take the other's record.

A save may have a manifest, which a load must then find on a disk that answers.

A scenario may begin with disks that have lost their memberships. In every state a repair must then
succeed, and a load after it. The first disk may go back to before the loss, after the salvage.

`cut_short` does one thing at a time, and so can afford more disks, any of which may be missing.
So does `lost_together`, in which a rack or two machines go for good.

Clocks stand still, and later savers draw lower nonces, so neither helps.
"""

import contextlib
import itertools
import json
from collections.abc import Callable, Generator, Iterator, Sequence
from functools import cache
from typing import Any, NamedTuple

from skerry.io.store.protocol import copy_detection, manifests, reconfiguration, records, salvaging
from skerry.io.store.protocol.order import Unseen
from skerry.io.store.protocol.terms import (
    Busy,
    Membership,
    NoQuorum,
    Round,
    commit_id,
    next_after,
)
from skerry.io.store.protocol.voter import (
    BLANK_ENTRY,
    BLANK_VOTER_STATE,
    VOTER_STATE,
    Refused,
    Voter,
)

KEY, FIRST, RIVAL = "name", commit_id(1, "5"), commit_id(1, "6")
MANIFESTS = "manifests"
Actor = Callable[[], Generator[Any, Any, None]]  # yields a Round, or an event for the history


class Violation(AssertionError):
    pass


class Scenario(NamedTuple):
    disks: str  # one letter each
    members: str
    actors: tuple[Actor, ...]
    in_turn: bool = False  # each actor starts at any moment, and the one before it dies then
    snapshots: bool = False  # a disk may go back to any earlier moment, and not only to the start
    always_loads: bool = True  # with a disk missing, too
    refused: tuple[str, ...] = ()  # the methods that the first disk has no room for
    rivals: str = ""  # the members of a later store, which may have been the first one's before
    purged: bool = False  # the only disk forgets nothing but its membership
    unseated: str = ""  # the disks that have lost their membership at the start


class History(NamedTuple):
    chunks: frozenset[str] = frozenset([FIRST])  # the versions whose data exists
    finished: frozenset[str] = frozenset([FIRST])  # returned, or died before another began
    outdated: frozenset[str] = frozenset()  # finished before a save that has returned began
    returned: frozenset[str] = frozenset()
    is_reaffirmed: bool = False  # The first version counts as saved again.


class Process(NamedTuple):
    past: tuple[str, ...] = ()  # the answers to its earlier rounds
    answers: tuple[tuple[str, str | None], ...] = ()  # so far in this one; None if refused
    lost: str | None = None  # the disk that this round has missed
    earlier: frozenset[str] | None = None  # the versions that were finished when it started
    version: str | None = None
    dead: bool = False


class State(NamedTuple):
    disks: tuple[str, ...]
    processes: tuple[Process, ...]
    history: History = History()
    forgot: str | None = None


def saver(membership: Membership | str, nonce: str) -> Actor:
    """Given disks instead of a membership, it looks for one."""

    def act() -> Generator[Any, Any, None]:
        own = (
            membership
            if isinstance(membership, Membership)
            else (yield from reconfiguration.survey(membership)).membership
        )
        version = yield from records.reserve(own, KEY, 0, nonce)
        yield "written", version
        found = yield from records.commit(own, KEY, {"version": version, "arrays": []})
        yield "returned", found

    return act


def publisher(disks: str, nonce: str) -> Actor:
    """A save of format 2. Its manifest goes first."""

    def act() -> Generator[Any, Any, None]:
        membership = membership_of(disks)
        version = yield from records.reserve(membership, KEY, 0, nonce)
        yield "written", version
        yield from manifests.write(membership, version, ["text"])
        record = {"version": version, "format": 2, "arrays": {}}
        yield "returned", (yield from records.commit(membership, KEY, record))

    return act


def retrier(membership: Membership, nonce: str) -> Actor:
    """Its first attempt ends after it has taken a commit ID, as when a worker is lost."""

    def act() -> Generator[Any, Any, None]:
        first = yield from records.reserve(membership, KEY, 0, nonce)
        version = yield from records.reserve_again(membership, KEY, first, 0, "7")
        yield "written", version
        found = yield from records.commit(membership, KEY, {"version": version, "arrays": []})
        yield "returned", found

    return act


def rewriter(membership: Membership, nonce: str, writes_again: bool = True) -> Actor:
    """If a cleaner's promises bar its commit, it makes a second attempt, as a real save does."""

    def act() -> Generator[Any, Any, None]:
        first = yield from records.reserve(membership, KEY, 0, nonce)
        yield "written", first
        try:
            found = yield from records.commit(membership, KEY, {"version": first, "arrays": []})
        except records.Barred:
            second = yield from records.reserve_again(membership, KEY, first, 0, "7")
            if second != next_after(first):
                return
            if writes_again:
                yield "written", second
            found = yield from records.commit(membership, KEY, {"version": second, "arrays": []})
        yield "returned", found

    return act


def cleaner(membership: Membership, version: str) -> Actor:
    def act() -> Generator[Any, Any, None]:
        yield "collected", (yield from records.abandon(membership, KEY, version, "c"))

    return act


def loader(membership: Membership) -> Actor:
    def act() -> Generator[Any, Any, None]:
        yield "collected", (yield from records.look_up(membership, KEY))

    return act


def changer(disks: str, members: str, nonce: str) -> Actor:
    def act() -> Generator[Any, Any, None]:
        view = yield from reconfiguration.survey(disks)
        yield from reconfiguration.change(view, tuple(members), nonce)

    return act


def restorer(disk: str, nonce: str) -> Actor:
    """A store of one disk changes its membership only when it has none."""

    def act() -> Generator[Any, Any, None]:
        if not (view := (yield from reconfiguration.survey([disk]))).membership.epoch:
            yield from salvaging.salvage(view, [disk], nonce, is_alone=True)

    return act


def repairer(disks: Sequence[str], nonce: str, attempts: int = 2) -> Actor:
    """It looks at the disks as `Catalog.view` does for a repair, and again after a change."""

    def attempt() -> Generator[Any, Any, None]:
        view = yield from reconfiguration.survey(disks)
        if len(view.voter_states) == len(disks):
            yield from salvaging.give_up_membership(view, disks)
        if not view.membership.epoch:
            yield from salvaging.salvage(view, disks, nonce)

    def act() -> Generator[Any, Any, None]:
        for _ in range(attempts):
            with contextlib.suppress(Busy):
                return (yield from attempt())

    return act


def chooser(disks: str, nonce: str, unfit: str = "", together: str = "") -> Actor:
    """It chooses the members as a save does. The disks in `together` are on one machine."""

    def act() -> Generator[Any, Any, None]:
        view = yield from reconfiguration.survey(disks)
        members = view.wanted((), unfit, lambda disk: together if disk in together else disk)
        yield from reconfiguration.change(view, members, nonce)

    return act


def membership_of(members: str, store: str = "s") -> Membership:
    return Membership(store, 1, tuple(members))


def _first_contents(scenario: Scenario, disk: str) -> str:
    for members, store, version in (scenario.rivals, "r", RIVAL), (scenario.members, "s", FIRST):
        if disk in members:
            entry = BLANK_ENTRY | {"stamp": version, "record": {"version": version, "arrays": []}}
            voter_state = BLANK_VOTER_STATE | {
                "roster": membership_of(members, store),
                "caught_up": True,
            }
            return _text(
                {VOTER_STATE: voter_state, KEY: entry | {"store": voter_state["roster"].label}}
            )
    return _text({})


def explore(scenario: Scenario) -> int:
    """The number of states. Raises `Violation`, with the steps that lead to it."""
    poll = _problem_of_salvage if scenario.unseated else _problem
    poll = _problem_of_meeting if scenario.rivals else poll
    first = {disk: _first_contents(scenario, disk) for disk in scenario.disks}
    start = State(
        tuple(
            _without_voter_state(x) if disk in scenario.unseated else x for disk, x in first.items()
        ),
        (Process(),) * len(scenario.actors),
    )
    pasts = (first[scenario.disks[0]],)
    stack, seen = [(start, pasts, ())], {(start, pasts)}
    while stack:
        state, pasts, path = stack.pop()
        if problem := poll(scenario.disks, scenario.always_loads, *state[:1], *state[2:]):
            raise Violation("\n".join([problem, *_unwound(path)]))
        for label, after in _steps(scenario, state, pasts):
            node = after, _pasts(scenario, after, pasts)
            if node not in seen:
                seen.add(node)
                stack.append((*node, (path, label)))
    return len(seen)


def _pasts(scenario: Scenario, state: State, pasts: tuple[str, ...]) -> tuple[str, ...]:
    """What the first disk has been. It is the one that forgets; scenarios vary its part."""
    if state.forgot:
        return ()
    return (*pasts, state.disks[0]) if scenario.snapshots and state.disks[0] not in pasts else pasts


def _steps(scenario: Scenario, state: State, pasts: tuple[str, ...]) -> Iterator[tuple[str, State]]:
    # A disk whose message was lost counts as down until that round ends.
    may_forget = not (state.forgot or (scenario.unseated and not _is_salvaged(state)))
    if may_forget and all(p.lost in (None, scenario.disks[0]) for p in state.processes):
        for past in (
            [_without_voter_state(state.disks[0])] if scenario.purged else (*pasts, _text({}))
        ):
            after = state._replace(disks=_with(state.disks, 0, past), forgot=scenario.disks[0])
            yield f"{scenario.disks[0]} goes back to {past}", after
    for who, process in enumerate(state.processes):
        if process.earlier is None:
            if not scenario.in_turn or not who or state.processes[who - 1].earlier is not None:
                yield f"{who} starts", _started(scenario, state, who)
        elif not process.dead:
            request = _next(scenario.actors[who], process.past)
            if isinstance(request, Round):
                yield from _messages(scenario, state, who, request)
            elif request is not None:
                yield f"{who}: {request}", _noted(state, who, *request)


def _is_salvaged(state: State) -> bool:
    voter_states = (json.loads(disk).get(VOTER_STATE, BLANK_VOTER_STATE) for disk in state.disks)
    return all(
        voter_state["caught_up"] and Membership.of(voter_state["roster"]).ancestors
        for voter_state in voter_states
    )


def _without_voter_state(disk: str) -> str:
    return _text(
        {key: document for key, document in json.loads(disk).items() if key != VOTER_STATE}
    )


def _started(scenario: Scenario, state: State, who: int) -> State:
    processes, history = state.processes, state.history
    if scenario.in_turn and who:
        if version := processes[who - 1].version:
            history = history._replace(finished=history.finished | {version})
        processes = _with(processes, who - 1, Process(earlier=frozenset(), dead=True))
    processes = _with(processes, who, Process(earlier=history.finished))
    return state._replace(processes=processes, history=history)


def _messages(
    scenario: Scenario, state: State, who: int, request: Round
) -> Iterator[tuple[str, State]]:
    process = state.processes[who]
    for disk in sorted(set(request.disks) - dict(process.answers).keys()):
        index = scenario.disks.index(disk)
        after, answer = _deliver(state.disks[index], request.method, _text(request.arguments))
        if not index and request.method in scenario.refused:
            after, answer = state.disks[0], None
        outcomes = [("", after, answer, None)]
        if answer is not None and not process.lost and state.forgot in (None, disk):
            outcomes += [
                (", lost", state.disks[index], None, disk),
                (", unheard", after, None, disk),
            ]
        for note, content, heard, lost in outcomes:
            answers = tuple(sorted((*process.answers, (disk, heard))))
            moved = process._replace(answers=answers, lost=process.lost or lost)
            if len(answers) == len(request.disks):
                past = (*process.past, _replies(answers))
                moved = process._replace(past=past, answers=(), lost=None)
                if _next(scenario.actors[who], past) is None:
                    moved = Process(earlier=frozenset(), version=process.version, dead=True)
                else:
                    moved = moved._replace(past=_canonical(scenario.actors[who], past))
            yield (
                f"{who} sends {request.method} to {disk}{note}",
                state._replace(
                    disks=_with(state.disks, index, content),
                    processes=_with(state.processes, who, moved),
                ),
            )


def _noted(state: State, who: int, event: str, subject: Any) -> State:
    process, history = state.processes[who], state.history
    process = process._replace(past=(*process.past, "null"))
    if event == "written":
        process = process._replace(version=subject)
        history = history._replace(chunks=history.chunks | {subject})
    elif event == "reaffirmed":
        history = history._replace(is_reaffirmed=True)
    else:
        kept = frozenset(version for version in history.chunks if not subject.outdates(version))
        history = history._replace(chunks=kept)
    if event == "returned":
        assert process.earlier is not None and process.version
        finished, outdated = (
            history.finished | {process.version},
            history.outdated | process.earlier,
        )
        history = history._replace(finished=finished, outdated=outdated)
        history = history._replace(returned=history.returned | {process.version})
    if event != "written":
        process = Process(earlier=frozenset(), version=process.version, dead=True)
    return state._replace(processes=_with(state.processes, who, process), history=history)


@cache
def _problem(
    names: str, always_loads: bool, disks: tuple[str, ...], history: History, forgot: str | None
) -> str | None:
    voter_states = [
        Membership.of(json.loads(disk).get(VOTER_STATE, BLANK_VOTER_STATE)["roster"])
        for disk in disks
    ]
    if any(a.epoch == b.epoch and a != b for a in voter_states for b in voter_states):
        return f"two memberships have one epoch: {voter_states}"
    for missing in (None, *(forgot or names)):
        present = {name: disk for name, disk in zip(names, disks) if name != missing}
        version = _load(present, is_alone=len(names) == 1)
        if version is None and (always_loads or not (missing or (forgot and len(names) > 1))):
            return f"a load fails without {missing}"
        if version is not None and version in history.outdated:
            return f"a load without {missing} gives the outdated {version}"
        if version is not None and version not in history.chunks:
            return f"a load without {missing} gives {version!r}, which has no chunks"
        held = list(map(json.loads, present.values()))
        record = {"version": version, "format": 2, "arrays": {}}
        has_one = any(x.get(KEY, BLANK_ENTRY)["record"] == record for x in held)
        if has_one and not any(version in x.get(MANIFESTS, ()) for x in held):
            return f"a load without {missing} gives {version}, which has no manifest"
    for some in () if forgot else _subsets(names):
        if _load({x: disks[names.index(x)] for x in some}, len(names) == 1) in history.outdated:
            return f"a load from {some} alone gives an outdated version"
    return None


@cache
def _problem_of_meeting(
    names: str, _: bool, disks: tuple[str, ...], history: History, forgot: str | None
) -> str | None:
    """The first disk may be emptied, and then joins either store."""
    for name, disk in zip(names, map(json.loads, disks)):
        entry, store = disk.get(KEY, {}), disk.get(VOTER_STATE, BLANK_VOTER_STATE)["roster"][0]
        origin = {FIRST: "s", RIVAL: "r"}.get((entry.get("record") or {}).get("version"), "")
        if len({store, origin, entry.get("store", [""])[0]} - {""}) > 1:
            return f"{name} has parts of two stores: {disk}"
    return None


@cache
def _problem_of_salvage(
    names: str, _: bool, disks: tuple[str, ...], history: History, forgot: str | None
) -> str | None:
    present = dict(zip(names, disks))
    _run(repairer(names, "z", attempts=4)(), present)
    if (version := _load(present, is_alone=False)) is None:
        return "a load fails after a repair"
    if version in history.outdated or version not in history.chunks:
        return f"a load after a repair gives {version!r}, which is outdated or has no chunks"
    return None


def cut_short(names: str, members: str, wanted: str) -> int:
    """A change of membership stops at any step. Any disks then save by themselves, if they can, and
    one may be emptied. Any disks then load and list, both before and after trying to change the
    membership.

    It returns the number of states, or raises `Violation`.
    """
    scenario, states = Scenario(names, members, ()), set[tuple[tuple[str, ...], str]]()
    first = {name: _first_contents(scenario, name) for name in names}
    for cut in _cuts(changer(names, wanted, "x")(), first):
        states.add((tuple(cut.values()), FIRST))
        for missing in names:
            if _answers(names, {x: cut[x] for x in names if x != missing}) != {FIRST}:
                raise Violation(f"a load fails without {missing}, in {cut}")
        for some, changes in itertools.product(_subsets(names), (False, True)):
            present = {name: cut[name] for name in some}
            if changes:
                _run(chooser(names, "y")(), present)
            if version := _run(_saving(names), present):
                states.add((tuple((cut | present).values()), version))
    for (disks, version), some in itertools.product(states, _subsets(names)):
        # An emptied disk is a failure, and no more than two are promised to be told.
        for emptied in (None, *some * (len(names) - len(some) < 2)):
            present = {x: _text({}) if x == emptied else disks[names.index(x)] for x in some}
            found = _answers(names, present)
            for nonce in "vw":
                _run(chooser(names, nonce)(), present)
            if wrong := (found | _answers(names, present)) - {None, version}:
                raise Violation(f"{some} give {wrong}, with {emptied} emptied, in {disks}")
    return len(states)


def lost_together(
    names: str, members: str, copies: int, losses: Sequence[str], racks: str = ""
) -> int:
    """Each round of a save reaches any of the disks. If it returns, the disks of each loss go for
    good. A load must then find it and its manifest: at once if the voters can spare those disks,
    and otherwise once they are forgotten and Z is added.

    It returns the number of states, or raises `Violation`.
    """

    def save() -> Generator[Any, Any, str]:
        version = yield from records.reserve(membership, KEY, 2, "9")
        yield from manifests.write(membership, version, ["text"], copies, dict(zip(members, racks)))
        yield from records.commit(membership, KEY, {"version": version, "arrays": {}}, copies)
        return version

    def forget(dead: str) -> Generator[Any, Any, None]:
        view = yield from reconfiguration.survey(f"{names}Z")
        yield from reconfiguration.change(view, view.wanted(dead), "f", dead)

    scenario, membership = Scenario(names, members, ()), membership_of(members)
    ends = set(_ends(save, (), {name: _first_contents(scenario, name) for name in names}))
    for (disks, version), dead in itertools.product(ends, losses):
        left = {name: disk for name, disk in zip(names, disks) if name not in dead}
        if len(set(dead) & set(members)) > membership.spare:
            _run(forget(dead), left := left | {"Z": _text({})})
        if not any(version in json.loads(disk).get(MANIFESTS, ()) for disk in left.values()):
            raise Violation(f"without {dead} there is no manifest, in {disks}")
        if (found := _load(left, is_alone=False)) != version:
            raise Violation(f"without {dead} a load gives {found}, in {disks}")
    return len(ends)


def _ends(actor: Callable[[], Any], past: tuple[Any, ...], disks: dict[str, str]) -> Iterator[Any]:
    """The disks, and the result, after each way in which it can succeed."""
    procedure = actor()
    try:
        for replies in None, *past:
            asked, method, arguments = procedure.send(replies)
    except StopIteration as end:
        yield tuple(disks.values()), end.value
    except NoQuorum:
        return
    else:
        after = {name: _deliver(disks[name], method, _text(arguments)) for name in asked}
        for some in _subsets(asked):
            replies = {name: json.loads(after[name][1]) for name in some}
            yield from _ends(actor, (*past, replies), disks | {x: after[x][0] for x in some})


def _subsets(names: Sequence[str]) -> list[str]:
    counts = range(1, len(names) + 1)
    return ["".join(some) for count in counts for some in itertools.combinations(names, count)]


def _cuts(procedure: Generator[Any, Any, None], disks: dict[str, str]) -> Iterator[dict[str, str]]:
    """The disks as they are when each round has reached any of them."""
    replies = None
    with contextlib.suppress(StopIteration):
        while True:
            asked, method, arguments = procedure.send(replies)
            asked = [name for name in asked if name in disks]
            after = {name: _deliver(disks[name], method, _text(arguments)) for name in asked}
            for some in _subsets(asked):
                yield (cut := disks | {name: after[name][0] for name in some})
            disks, replies = cut, {name: json.loads(x) for name, (_, x) in after.items() if x}


def _saving(disks: str) -> Generator[Any, Any, str]:
    membership = (yield from reconfiguration.survey(disks)).membership
    version = yield from records.reserve(membership, KEY, 0, "9")
    yield from records.commit(membership, KEY, {"version": version, "arrays": []})
    return version


def _answers(names: str, disks: dict[str, str]) -> set[str | None]:
    """The versions that a load and a listing give. None stands for a refusal."""

    def read(is_listing: bool) -> Generator[Any, Any, str]:
        membership = (yield from reconfiguration.survey(names)).membership
        if is_listing:
            entry = (yield from records.look_up_all(membership)).entries.get(KEY, BLANK_ENTRY)
            return (entry["record"] or records.NOTHING)["version"]
        return (yield from records.look_up(membership, KEY)).record["version"]

    return {_run(read(is_listing), dict(disks)) for is_listing in (False, True)}


def _load(disks: dict[str, str], is_alone: bool) -> str | None:
    def load() -> Generator[Any, Any, records.Found]:
        if is_alone and disks:
            yield from restorer(*disks, "z")()
        view = yield from reconfiguration.survey(list(disks))
        return (yield from records.look_up(view.membership, KEY))

    found = _run(load(), disks)
    return None if found is None else found.record["version"]


def _run(procedure: Generator[Any, Any, Any], disks: dict[str, str]) -> Any:
    """Its result, with no faults but that the other disks are missing. None if it is refused."""
    replies = None
    try:
        while True:
            request, replies = procedure.send(replies), {}
            for name in set(request.disks) & set(disks):
                disks[name], answer = _deliver(
                    disks[name], request.method, _text(request.arguments)
                )
                replies |= {} if answer is None else {name: json.loads(answer)}
    except StopIteration as end:
        return end.value
    except NoQuorum:
        return None


class _Documents(dict[str, Any]):
    put, put_all = dict.__setitem__, dict.update

    def names(self) -> list[str]:
        return [key for key in self if key not in (VOTER_STATE, MANIFESTS)]


@cache
def _deliver(disk: str, method: str, arguments: str) -> tuple[str, str | None]:
    documents = _Documents(json.loads(disk))
    if method == "put_manifest":
        version, store, *_ = json.loads(arguments)
        documents[MANIFESTS] = sorted({*documents.get(MANIFESTS, ()), version})
        return _text(documents), "null" if Voter(documents).seat()["roster"][0] == store else None
    try:
        reply = Voter(documents).answer(method, *json.loads(arguments))
        answer = _text(reply | {"versions": []} if method == "contents" else reply)
    except Refused:
        answer = None
    return _text(documents), answer


@cache
def _next(actor: Actor, past: tuple[str, ...]) -> Any:
    """What an actor does after these answers, found by running it again. None once it has ended."""
    procedure = actor()
    try:
        request = next(procedure)
        for replies in past:
            request = procedure.send(json.loads(replies))
    except (StopIteration, NoQuorum, records.Overtaken, Unseen):
        return None
    return request


_alike: dict[tuple[Actor, str], tuple[str, ...]] = {}


@cache
def _canonical(actor: Actor, past: tuple[str, ...]) -> tuple[str, ...]:
    """One past for all that led to the same requests. A procedure keeps nothing of a round's
    answers that its later requests or its result do not show, so their futures are alike."""
    requests = [_next(actor, past[:count]) for count in range(len(past) + 1)]
    if isinstance(requests[-1], Round) and requests[-1].method in ("contents", "resign"):
        return past  # But a salvage keeps what it has heard for several rounds.
    return _alike.setdefault((actor, _text(requests)), past)


def _replies(answers: tuple[tuple[str, str | None], ...]) -> str:
    return "{" + ",".join(f'"{disk}":{text}' for disk, text in answers if text is not None) + "}"


def _text(thing: Any) -> str:
    return json.dumps(thing, sort_keys=True)


def _with(items: tuple[Any, ...], index: int, item: Any) -> tuple[Any, ...]:
    return (*items[:index], item, *items[index + 1 :])


def _unwound(path: Any) -> list[str]:
    labels = []
    while path:
        path, label = path
        labels.append(label)
    return labels[::-1]


def forget() -> None:
    """Empty the caches, which a test that alters the protocol would otherwise share."""
    for function in _problem, _problem_of_meeting, _problem_of_salvage, _deliver, _next, _canonical:
        function.cache_clear()
    _alike.clear()


def _at(disks: dict[str, str], moved: str, place: str) -> dict[str, str]:
    documents = {x: json.loads(disks[x]) for x in moved}
    return disks | {
        x: _text(y | {VOTER_STATE: y[VOTER_STATE] | {"at": place}}) for x, y in documents.items()
    }


def _saved(disks: dict[str, str], some: str) -> tuple[dict[str, str], str]:
    """The disks after `some` of them have taken a save, and its version."""

    def saving() -> Generator[Any, Any, str]:
        yield from copy_detection.note(*(yield from reconfiguration.survey(list(disks))))
        return (yield from _saving("".join(disks)))

    if not (version := _run(saving(), present := {x: disks[x] for x in some})):
        raise Violation(f"{some} cannot save, in {disks}")
    return disks | present, version


def _after_running(disks: dict[str, str], some: str, repairs: bool = False) -> dict[str, str]:
    """The disks after `some` of them have run without the rest."""

    def running() -> Generator[Any, Any, None]:
        yield from copy_detection.note(*(view := (yield from reconfiguration.survey(list(disks)))))
        if repairs:
            yield from records.mend(view.membership, KEY)

    _run(running(), present := {x: disks[x] for x in some})
    return disks | present


def _quorums(names: str) -> list[str]:
    return [x for x in _subsets(names) if 2 * len(x) > len(names)]


def moved_and_copied(names: str, is_old: bool) -> int:
    """Any disks are moved and any then save, twice over. No load may be refused for that. A copy
    is then used by any of its disks, and some of those meet the store's: no load may give the
    copy's save if a disk answers whose double took part. Voter states that are `is_old` have no
    company. The copy's disks may start first.
    """
    first = {x: _first_contents(Scenario(names, names, ()), x) for x in names}
    first = {x: y.replace('"company": {}, ', "") if is_old else y for x, y in first.items()}
    first = _at(first, names, "home") if is_old else _saved(_at(first, names, "home"), names)[0]
    quorums, count = _quorums(names), 0
    for one, some, two, others in itertools.product(*[_subsets(names), quorums] * 2):
        disks, version = _saved(_at(_saved(_at(first, one, "1"), some)[0], two, "2"), others)
        if _answers(names, _at(disks, names, "3")) != {version}:
            raise Violation(f"a store that has only been moved is refused, in {disks}")
    for users, taken, place in itertools.product(quorums, _subsets(names), ("home", "copy")):
        copy, version = _saved(_at(first, names, "copy"), users)
        if set(users) - set(taken):
            count += 1
            mixed = _at(first | {x: copy[x] for x in taken}, taken, place)
            early = _after_running(mixed, taken) if set(taken) <= set(users) else mixed
            if version in _answers(names, mixed) | _answers(names, early):
                raise Violation(f"{taken} of a copy that {users} used pass for the store's")
    return count


def left_behind(names: str) -> int:
    """Any disks are copied to new folders, and the store saves there. What the move left behind
    then takes two saves, and some of those disks start in the place of their doubles. Whichever
    machines are up first, and repair, no disk of the store may take the copy's record.

    Every disk has seen the move. One that has not cannot tell which side is the store.
    """
    first = {x: _first_contents(Scenario(names, names, ()), x) for x in names}
    first, count = _saved(_at(first, names, "home"), names)[0], 0
    for moved, users in itertools.product(_subsets(names), _quorums(names)):
        if not set(users) <= set(moved):
            continue
        store = _saved(_at(first, moved, "new"), names)[0]
        copy, version = _saved(_saved(first, users)[0], users)
        for taken, early in itertools.product(_subsets(users), _subsets(names)):
            mixed = _after_running(store | {x: copy[x] for x in taken}, early, repairs=True)
            mixed, count = _after_running(mixed, names, repairs=True), count + 1
            if spoilt := [x for x in names if x not in taken and version in mixed[x]]:
                raise Violation(
                    f"{spoilt} took the record of {taken}, which the move of {moved} left behind, "
                    f"since {early} started first"
                )
    return count


def copied_in_place(names: str) -> int:
    """A copy is used under the very same paths, and both it and the store take saves. Some of its
    disks then meet the store's. No load may give the copy's save if the store's is there too."""
    first = {x: _first_contents(Scenario(names, names, ()), x) for x in names}
    first, count = _saved(_at(first, names, "home 0"), names)[0], 0
    started = _after_running(_at(first, names, "home 1"), names)
    for ours, theirs, taken in itertools.product(_quorums(names), _quorums(names), _subsets(names)):
        # The store's record of another name is news to the copy, whichever saved this one last.
        store = first | {x: _with_another_name(first[x]) for x in ours}
        copy, version = _saved(started, theirs)
        if set(ours) - set(taken):
            count += 1
            if version in _answers(names, store | {x: copy[x] for x in taken}):
                raise Violation(f"{taken} of a copy under the same paths pass for the store's")
    return count


def _with_another_name(disk: str) -> str:
    documents = json.loads(disk)
    return _text(documents | {"another": documents[KEY]})


def restored_in_place(names: str) -> int:
    """Three times, any disk is restored from one backup, and any majority saves once all have run.
    Each restore is another folder at the same path. The store must never be refused for that."""
    first = {x: _first_contents(Scenario(names, names, ()), x) for x in names}
    first, count = _saved(_at(first, names, "home"), names)[0], 0
    for restores, users in itertools.product(itertools.product(names, repeat=3), _quorums(names)):
        disks, version = _saved(_at(first, names, "home 0"), names)
        for number, restored in enumerate(restores, 1):
            disks, count = (
                _at(disks | {restored: first[restored]}, restored, f"home {number}"),
                count + 1,
            )
            if _answers(names, disks) != {version}:
                raise Violation(f"the store is refused, with {restores[:number]} restored")
            disks, version = _saved(_after_running(disks, names), users)
    return count


def restored_unseen(names: str) -> int:
    """A disk is restored for the second time, and a majority saves while the rest are off. Any
    majority must then give that save, though it may have only the restored disk's word for it."""
    first = {x: _first_contents(Scenario(names, names, ()), x) for x in names}
    first, count = _saved(_at(first, names, "home 0"), names)[0], 0
    for restored, users in itertools.product(names, _quorums(names)):
        once = _at(first, restored, "home 1")
        disks = _saved(_after_running(once, names), names)[0]
        disks, version = _saved(_at(disks | {restored: first[restored]}, restored, "home 2"), users)
        count += 1
        for up in _quorums(names):
            if _answers(names, {x: disks[x] for x in up}) != {version}:
                raise Violation(f"{up} are refused, after {users} saved with {restored} restored")
    return count


def replaced_and_restored(names: str) -> int:
    """A disk is replaced by an empty one at another place, and any majority then saves. Another
    disk is restored from before all that, and any majority starts first. The store must give the
    save, as no copy was used."""
    first = {x: _first_contents(Scenario(names, names, ()), x) for x in names}
    first, count = _saved(_at(first, names, "home"), names)[0], 0

    def refilling() -> Generator[Any, Any, None]:
        yield from reconfiguration.change((yield from reconfiguration.survey(names)), names, "8")

    pairs, quorums = itertools.permutations(names, 2), _quorums(names)
    for (new, restored), users, early in itertools.product(pairs, quorums, quorums):
        _run(refilling(), disks := first | {new: _text({})})
        disks = _at(_at(disks, names, "home"), new, "new")  # A new membership drops each "at".
        disks, version = _saved(_after_running(disks, names), users)
        disks, count = disks | {restored: first[restored]}, count + 1
        _run(refilling(), present := {x: disks[x] for x in early})
        _run(refilling(), disks := disks | present)
        disks = _at(_at(disks, names, "home"), new, "new")
        if _answers(names, disks) != {version}:
            raise Violation(f"the save of {users} is not given, with {new} new and {restored} old")
    return count
