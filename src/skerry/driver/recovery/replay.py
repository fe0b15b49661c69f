"""Computing the stored values again on new workers, as a second program that repeats the first."""

import contextlib
from collections import Counter
from collections.abc import Sequence

from skerry.cluster.session import Session
from skerry.driver.passes.spilling import SLACK
from skerry.driver.program import sites
from skerry.driver.program.graph import Node, Value, ancestors, by_batch, by_serial
from skerry.driver.program.lineage import Source
from skerry.driver.program.program import Program
from skerry.driver.program.residency import note_gaps, usable_limit
from skerry.errors import DamagedFileError, MeshError, PlanError, StoreError, misuse
from skerry.io.store.chunks import Unanswered
from skerry.system import signals
from skerry.worker.shards import CHECK

_FORGOTTEN = (
    "was saved over since, or outgrew the lineage that is kept for recovery "
    "(with store=, such arrays are checkpointed instead)"
)
_REFUSED = "the mesh cannot be recovered, "
# So few of the job's are first tried as one, which may skip much of their work. More could take
# minutes to refuse.
_FEW_BATCHES = 8


class SourceGone(Exception):
    """The workers hold half a replay, so they are of no more use."""

    def __init__(self, source: Source, reason: str) -> None:
        self.source, self.reason = source, reason


class Replay:
    """It starts from the latest sources that are not `gone`, and refuses if a value has none."""

    may_leave_out = False  # the values whose files have changed or gone, and not refuse for them
    left_out: Sequence[Node] = ()
    why_left_out = ""
    has_got_further = False  # it has left a checkpoint, from which the next would start

    def __init__(self, main: Program, gone: dict[Source, str]) -> None:
        main.graph.collect()
        if main.checkpoints:
            main.checkpoints.only_copies.release_unneeded()
        self._main, self._gone = main, gone
        # A copy of a file is read again when it is next needed, unless it has been saved since.
        self._wanted = [x for x in main.graph.stored if not x.rereadable or self._source(x)]
        behind_views = self._behind_saved_views()
        self._wanted = [x for x in self._wanted if x not in behind_views]
        self._wanted.sort(key=lambda node: node.name or 0)  # as the job stored them
        self.nodes = ancestors(self._wanted, lambda node: self._source(node) is not None)
        self._undigested: dict[Node, Node] = {}  # each with its clone, which may get the digests
        self.given = [node for node in self.nodes if self._source(node)]
        if lost := [node for node in self.nodes if node.is_truncated and not self._source(node)]:
            reasons = {
                f"\n  the array made at {sites.describe(node.site)}\n    "
                + (gone[node.sources[0]] if node.sources else _FORGOTTEN): None
                for node in lost[:5]
            }
            raise misuse(
                f"the mesh cannot be recovered, because its live arrays depend on{''.join(reasons)}"
                f"\nDelete every array that came from there and call recover(), or open a "
                f"new sk.Mesh"
            )

    def run(self, session: Session) -> None:
        """The main program is changed only at the end, but for checkpoints that it may gain."""
        graph = self._main.graph
        for node in self._wanted:  # Another thread may drop one, which a checkpoint would act on.
            graph.hold(node)
        try:
            self._run(session)
        finally:
            graph.released += self._wanted

    def _run(self, session: Session) -> None:
        main = self._main
        program = self._blank(session, main.next_name)
        program.graph.libraries = dict(main.graph.libraries)  # New workers import them again.
        main.renew_loads(program)
        needed = main.ledger.needed
        try:
            batches, is_first = self._jobs_batches(), True
            in_steps = main.checkpoints and main.checkpoints.keeps_progress
            if len(batches) <= _FEW_BATCHES and not in_steps:
                batches = [self._wanted]
            while True:
                try:
                    clones = self._repeat(program, batches)
                    _compute(program, list(clones.values()))
                    break
                except PlanError:  # The job's own course is known to fit, under the job's limit.
                    if not (is_first or main.ledger.raise_limit()):
                        raise
                left = [*program.graph.drops, *(node.name for node in program.graph.stored)]
                # Its early batches had the room that later imports took, so those are not counted.
                program = self._blank(session, program.next_name)
                program.graph.drops = [name for name in left if name is not None]
                batches, is_first = self._jobs_batches(), False
            _check_files(program, list(clones.values()))
        except PlanError as error:
            main.ledger.needed = needed  # The limit was raised in vain.
            raise misuse(
                f"the machines that are left have too little memory for this job; add a machine, "
                f"then call recover(). For {error}"
            ) from None
        except SourceGone as error:
            self._try_others(program, error.source)
            raise
        except Unanswered as error:  # nothing has been lost, so it is worth another attempt
            raise MeshError(f"the mesh cannot be recovered yet, since {error}") from None
        except MeshError as refusal:
            if not (self.may_leave_out and isinstance(refusal.__cause__, StoreError)):
                raise
            self.left_out = [x for x, clone in clones.items() if _has_lost_a_source(program, clone)]
            self.why_left_out = str(refusal).removeprefix(_REFUSED)
        self._hand_over(program, clones)

    def _hand_over(self, program: Program, clones: dict[Node, Value]) -> None:
        """Give the main program what the workers now hold, and make its other values pending."""
        main = self._main
        with signals.held_back():
            unsound = [clones.pop(node).node.name for node in self.left_out]
            for node in [node for node in main.graph.stored if node not in clones]:
                main.graph.evict(node)
            for node, clone in clones.items():
                node.name = clone.node.name
                main.graph.place(node, clone.node.on_disk)
            self._keep_digests()
            main.graph.drops = [name for name in unsound if name is not None]
            main.next_name = program.next_name
            main.forget_workers()
            note_gaps(main)

    def _behind_saved_views(self) -> set[Node]:
        """The values that are held only for pending views which can be fetched instead."""
        graph, uses = self._main.graph, Counter[Node]()
        for node in sorted(graph.pending, key=by_serial, reverse=True):
            if node.step.view and (self._source(node) or uses[node] == node.holds):
                uses.update(node.operands)
        return {x for x, count in uses.items() if count == x.holds}

    def _try_others(self, program: Program, gone: Source) -> None:
        """Sources seldom go alone, and each that the next replay met would cost new workers too."""
        with contextlib.suppress(MeshError, PlanError, Unanswered), program.aside():
            for source in filter(None, map(self._source, self.given)):
                try:
                    if source is not gone and (source.name or source.pin):
                        fetched(source, program)
                except SourceGone as error:
                    self._gone[source] = error.reason

    def _keep_digests(self) -> None:
        """The program will see what this replay has made, so the next must make the same."""
        for node, digested in self._undigested.items():
            node.digests = digested.digests

    def _keep_progress(self, program: Program, clones: dict[Node, Node]) -> None:
        if (policy := self._main.checkpoints) and policy.keeps_progress:
            offers = policy.lineage.offers
            try:
                self.has_got_further |= policy.keep_progress(program, clones)
            finally:
                if policy.lineage.offers > offers:
                    self._keep_digests()

    def _blank(self, session: Session, next_name: int) -> Program:
        main = self._main
        program = Program(main.mesh, main.policy, main.ledger.blank(), main.fuse)
        program.session, program.owner, program.next_name = session, main.owner, next_name
        program.verdicts.audit = main.verdicts.audit
        return program

    def _jobs_batches(self) -> list[list[Node]]:
        """What each batch of the job stored, of all that is to be computed again. A value that has
        a source waits until it is needed, or each batch that has left one would be sent again."""
        return [*by_batch(x for x in self.nodes if not self._source(x)), self._wanted]

    def _repeat(self, program: Program, batches: list[list[Node]]) -> dict[Node, Value]:
        """Each batch but the last is sent as soon as it has been repeated."""
        given, wanted = set(self.given), set(self._wanted)
        uses = Counter(x for node in self.nodes if node not in given for x in node.operands)
        clones, done, graph = dict[Node, Node](), set[Node](), program.graph
        for roots in batches:
            for node in ancestors(roots, lambda x: x in given or x in done):
                if node in done:
                    continue
                done.add(node)
                clones[node] = self._clone(program, node, clones)
                for x in node.operands if node not in given else ():
                    uses[x] -= 1
                    if not uses[x] and x not in wanted:
                        graph.released.append(clones.pop(x))
            if roots is not batches[-1]:
                with contextlib.suppress(PlanError):  # What comes later may fit without them.
                    program.compute([Value(program, clones[x]) for x in roots if x in clones], True)
                self._keep_progress(program, clones)
        return {node: Value(program, clones[node]) for node in self._wanted}

    def _clone(self, program: Program, node: Node, clones: dict[Node, Node]) -> Node:
        """The node's equal in the second program, which holds it."""
        program.begin(node.site)
        if source := self._source(node):
            value = fetched(source, program, node.nbytes)
            program.graph.hold(value.node)
            return value.node
        clone = Node(node.step, tuple(clones[x] for x in node.operands), node.arguments, node.site)
        clone.digests, clone.is_loaded, clone.repeats = node.digests, node.rereadable, node.serial
        if node.digests is None:
            self._undigested[node] = clone
        program.graph.fresh.append(clone)
        program.graph.hold(clone)
        return clone

    def _source(self, node: Node) -> Source | None:
        return next((source for source in node.sources if source not in self._gone), None)


def fetched(source: Source, program: Program, nbytes: int = 0) -> Value:
    """If the value's `nbytes` are given and fit, then the buffers that read it may pass the limit.
    The job may have filled that since the lineage was given up for this source."""
    try:
        try:
            value = source.fetch(program)
        except PlanError:
            (graph := program.graph).collect()
            if not nbytes or graph.nbytes + nbytes > usable_limit(graph, program.ledger):
                raise
            with program.ledger.stretched(max(SLACK, nbytes // 4)):
                value = source.fetch(program)
    except (MeshError, PlanError, Unanswered):
        raise
    except Exception as error:
        raise SourceGone(source, f"cannot be read again: {error}") from error
    value.node.is_loaded = False
    return value


def _compute(program: Program, values: list[Value]) -> None:
    """Together if they fit, and else one at a time."""
    try:
        program.compute(values)
    except PlanError:
        for value in values:
            program.compute([value], alone=True)


def _check_files(program: Program, values: Sequence[Value]) -> None:
    """Refuse if a file that was read has changed. Other faults were there before, even an `OSError`
    from a user's function: if that were new, the function's digests would have differed."""
    try:
        program.ask(CHECK, values)
    except (MeshError, Unanswered):
        raise
    except Exception as error:
        if isinstance(error, StoreError) and not isinstance(error, DamagedFileError):
            why = "until it can spill" if error.is_of_spill else "as a source has gone"
            raise misuse(f"{_REFUSED}{why}: {error}") from error
        for half in (values[::2], values[1::2]) if len(values) > 1 else ():
            _check_files(program, half)


def _has_lost_a_source(program: Program, value: Value) -> bool:
    try:
        _check_files(program, [value])
    except MeshError as refusal:
        if not isinstance(refusal.__cause__, StoreError):
            raise
        return True
    except Unanswered as error:
        raise MeshError(f"the mesh cannot be recovered yet, since {error}") from None
    return False
