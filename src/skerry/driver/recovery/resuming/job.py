"""One run of a named job: what it takes from the last run, and what it leaves for the next."""

import contextlib
import hashlib
import logging
import math
import pickle
import weakref
from collections.abc import Callable, Mapping, Sequence
from functools import partial

import numpy as np

from skerry.driver.data import saving, transfers
from skerry.driver.program.graph import Node, Value, ancestors, quietest_split
from skerry.driver.program.lineage import Source, reads_files
from skerry.driver.program.program import BATCH_LENGTH, Program
from skerry.driver.program.residency import may_give_way, note_gaps
from skerry.driver.program.sending import may_read_anything
from skerry.driver.recovery import checkpoints
from skerry.driver.recovery.resuming import keys
from skerry.driver.recovery.resuming.claim import Claim, last_reserved
from skerry.driver.recovery.resuming.record import Record
from skerry.driver.verdicts import Application
from skerry.errors import MeshError, PlanError, StoreError
from skerry.io.formats.reading import blocks
from skerry.io.store.format.keys import split_version
from skerry.io.store.pins import Pin
from skerry.io.store.protocol.terms import NoQuorum
from skerry.io.store.repair import inspect
from skerry.io.store.versions import Label, Version
from skerry.layout import Spec
from skerry.layout.defaults import default_layout
from skerry.plan.steps import Allocate, Step
from skerry.units import KiB, MiB
from skerry.worker.chunked import Read
from skerry.worker.shards import CHECK

_RECORD = "record"  # its label in a checkpoint. The others are keys
_PREFIX = 8  # bytes of a key, in `Record.calls`
_TINY, _MOST_READ = 1 * KiB, 128 * MiB  # Larger reads are kept until they come to so much in all.
_BLOCK = 2**20  # elements that are hashed at a time
_YOUNG, _YOUTH = 1 / 3, 300.0  # a share of the last run's calls, and seconds of work
_log = logging.getLogger("skerry")


class Job:
    _earlier_pin: Pin | None  # of the last run's checkpoint

    def __init__(self, program: Program, name: str, settings: object, is_prepared: bool) -> None:
        """`settings` is all that decides a step's bits, besides the step and its operands. If
        `is_prepared`, a `setup` or `imports` may have changed the workers' packages in any way."""
        assert program.checkpoints
        self._program, self._name, self._is_prepared = program, name, is_prepared
        self._lineage, self._restartable = (
            program.checkpoints.lineage,
            program.checkpoints.restartable,
        )
        self._store, self._check = saving.store_of(program), saving._check(program)
        keys.import_lazy_modules()
        root = keys.digest((program.mesh, program.policy, settings))
        assert root
        self._root = root.bits
        self._steps = weakref.WeakKeyDictionary[Step, keys.Digest | None]()
        self._calls, self._reads, self.bytes_read = bytearray(), dict[bytes, bytes](), 0
        self._forget_earlier_run()
        self._is_catching_up, self._is_sending_ahead = True, False
        self.claim, self.has_name = Claim(self._store, name), True

    def open(self) -> None:
        """Take the name, and read its checkpoint."""
        program, restartable = self._program, self._restartable
        claim, is_there = self.claim, self.claim.take(program.poll)
        try:
            if is_there:
                claim.hold(pin := self._store.pin(claim.name, program.poll))
                restartable(partial(self._read_record, pin))
        except (StoreError, KeyError, ValueError) as error:
            _log.warning(
                "skerry: %r starts afresh, as its checkpoint is unreadable: %s", self._name, error
            )
        if not claim.pin:
            restartable(partial(self._commit, {}, {}))
        claim.confirm(program.poll)

    def note(self, nodes: list[Node]) -> list[Node]:
        """Give keys to the nodes of a new call. Returns those that may be started unasked."""
        eager = []
        for node in nodes:
            if key := self._key(node):
                self._identify(node, key)
            if node.is_passed and len(node.step.results) == 1 and (found := self._found(node)):
                node.sources = (found,)
                self._program.graph.gaps.append(node)
            if node.sources or not node.is_passed:
                eager.append(node)
        return eager

    def note_preparation(self) -> None:
        """From now on the workers' packages may have been changed in any way."""
        self._is_prepared = True

    def note_upload(self, node: Node, data: np.ndarray) -> None:
        hashed = hashlib.sha256()
        for block in np.nditer(data, ["external_loop", "buffered"], order="C", buffersize=_BLOCK):
            self._program.poll()
            hashed.update(np.ascontiguousarray(block).view(np.uint8).data)
        if form := keys.digest((node.spec, data.dtype, data.shape)):
            node.key = keys.joined(self._root, form.bits, hashed.digest())

    def read(self, value: Value, download: Callable[[Value], np.ndarray]) -> np.ndarray:
        nbytes = value.spec.nbytes
        if not value.node.key or nbytes > max(_TINY, _MOST_READ - self.bytes_read):
            return download(value)
        elements = self._recalled([value], lambda: download(value).tobytes(), b"read")
        return np.frombuffer(elements, value.dtype).reshape(value.shape).copy()

    def raise_errors_of(self, values: Sequence[Value]) -> None:
        def check() -> bytes:
            self._program.ask(CHECK, values)
            return b""

        self._recalled(values, check, b"check")

    def save(
        self,
        name: str,
        values: Mapping[Label, Value],
        options: object,
        save: Callable[[], Version | None],
    ) -> None:
        """Skip a save whose version from the last run is still current, and whole. What is loaded
        from it then keeps its keys, too."""
        own, form = [x.node.key for x in values.values()], keys.digest((name, [*values], options))
        if not (form and all(own)):
            save()
            return
        folder = self._earlier.reads.get(key := keys.joined(*own, form.bits, b"save"))
        if folder and (version := self._standing(name, folder.decode())):
            for label, value in values.items():
                self._read_back(value, saving.stored(version, label, value.layout, None, name))
        else:
            folder = version.folder.encode() if (version := save()) else b""
        self._reads[key] = folder

    def _read_back(self, value: Value, source: Source) -> None:
        """A real save leaves its array on the workers if there is room, and its files may go."""
        program, node, graph = self._program, value.node, self._program.graph
        if node.name is not None or value.layout.partial or not reads_files(node):
            return
        graph.collect()
        if graph.nbytes + node.nbytes > (program.ledger.limit or math.inf):
            return
        earlier, was_asked = node.sources, node.is_asked
        try:
            self._lineage.offer(node, source)
            note_gaps(program)
            with contextlib.suppress(PlanError):
                program.compute([value], alone=True)
        finally:
            node.is_asked = was_asked
            if node.name is None:  # Or each use would fetch it whole, where it could be streamed.
                node.sources = earlier

    def _standing(self, name: str, folder: str) -> Version | None:
        """A real save would also outrank any other that has begun since, and may yet commit."""
        with (
            contextlib.suppress(StoreError, NoQuorum),
            self._store.catalog(self._program.poll) as catalog,
        ):
            version, disk_pool = catalog.find(name), catalog.disk_pool
            key, commit_id = split_version(folder)
            held = disk_pool.ask(catalog.view().membership.members, "versions").values()
            begun = (split_version(x) for folders in held for x in folders)
            is_in_doubt = disk_pool.errors or any(k == key and at > commit_id for k, at in begun)
            if version.folder == folder and not is_in_doubt:
                is_whole = not inspect(catalog, version, deep=True).short
                if is_whole and catalog.reaffirm(key, commit_id, last_reserved(catalog, key)):
                    return version
        return None

    def _recalled(self, values: Sequence[Value], ask: Callable[[], bytes], kind: bytes) -> bytes:
        """The answer to a `kind` of question about some values, from the last run if it has it."""
        if not all(own := [x.node.key for x in values]):
            return ask()
        if (answer := self._earlier.reads.get(key := keys.joined(*own, kind))) is None:
            answer = ask()
        if key not in self._reads:
            self._reads[key], self.bytes_read = answer, self.bytes_read + len(answer)
        return answer

    def send_ahead(self, wanted: list[Node], send: Callable[[list[Node]], None]) -> None:
        """Calls that were passed over are needed after all, and may be too many for one batch."""
        if self._is_sending_ahead or len(self._program.graph.pending) <= 2 * BATCH_LENGTH:
            return
        route = [x for x in ancestors(wanted, _is_given) if x.is_passed and not _is_given(x)]
        try:
            self._is_sending_ahead, start = True, 0
            while len(route) - start > BATCH_LENGTH:
                cut, _ = quietest_split(route[start : start + BATCH_LENGTH])
                send(route[start : (start := start + cut)])
        finally:
            self._is_sending_ahead = False

    @property
    def may_checkpoint(self) -> bool:
        """A run that is on its way to the last one's checkpoint must not replace that."""
        is_behind = self._is_catching_up and len(self._calls) < len(self._earlier.calls)
        return self.has_name and not is_behind

    def may_checkpoint_unasked(self, worked: float) -> bool:
        """An edit may be a mistake that soon raises. So until this run has got some way, the last
        one's checkpoint is worth more than its own."""
        is_young = len(self._calls) < _YOUNG * len(self._earlier.calls) and worked < _YOUTH
        return self.may_checkpoint and not is_young

    def worth_keeping(self) -> list[Node]:
        given = (x for x in self._program.graph.gaps if x.holds and x.name is None and x.sources)
        known = (x for x in (*self._lineage.stored(), *given) if x.key)
        return [x for x in known if type(x.step) is not Allocate and not x.rereadable]

    def checkpoint(self) -> bool:
        """Replace the name's checkpoint, which then serves this run's recoveries too."""
        try:
            if self.may_checkpoint:
                return self._restartable(self._checkpoint)
        except MeshError:
            raise
        except Exception as error:  # The job itself can do without.
            _log.warning("skerry: %r could not be checkpointed: %s", self._name, str(error))
        return False

    def _checkpoint(self) -> bool:
        program, nodes, copies = self._program, self.worth_keeping(), dict[Node, Source]()
        if self.claim.is_lost(self._check):
            return self._give_up_name()
        held = [Value(program, node) for node in nodes]  # Another thread may drop one.
        try:
            with program.aside():
                failed = checkpoints.checkpoint(
                    program, self._lineage, nodes, None, math.inf, copies.__setitem__
                )
                large = [x for x in nodes if x not in copies and x not in failed]
                large = [x for x in large if _is_sound(program, x)]
            small = {x.key: copy.shards.tobytes() for x, copy in copies.items()}
            if not (pin := self._commit(small, {x.key.hex(): x for x in large})):
                return self._give_up_name()
            copies |= {x: _in_store(pin, x) for x in large if pin.is_held}
            ways = {x: [y] for x, y in copies.items() if x.name is not None}
            # With no spill, a later batch may fit only if such a value can be computed again.
            loose = {x: own for x, own in ways.items() if _may_have_to_go(program, x)}
            self._lineage.give_up(loose, keeps_operands=True)
            self._lineage.give_up({x: own for x, own in ways.items() if x not in loose})
        finally:
            held.clear()
        if len(self._calls) >= len(self._earlier.calls):
            self._forget_earlier_run()
        return True

    def _commit(self, small: dict[bytes, bytes], large: dict[Label, Node]) -> Pin | None:
        """None if a later driver's checkpoint stands."""
        program, claim = self._program, self.claim
        data = Record(self._root, bytes(self._calls), self._reads, small).encoded()
        with program.aside():
            record = transfers.uploader(self._spec_of_record(len(data)))(data, program)
            try:
                values = checkpoints.Flattened(program, large | {_RECORD: record.node})
                version = saving._commit(program, claim.name, values, claim.commit_ids)
            finally:
                del record  # A traceback must not keep it on the workers.
        if (pin := self._store.pin(claim.name, self._check)).version.folder != version.folder:
            return None
        claim.hold(pin)
        return pin

    def _give_up_name(self) -> bool:
        self.has_name = False
        self.claim.end()
        _log.warning(
            "skerry: another driver has taken resume=%r, so this one goes on without it", self._name
        )
        return False

    def _spec_of_record(self, length: int) -> Spec:
        return Spec(default_layout(self._program.mesh, (length,), 1, 4 * MiB), np.dtype(np.uint8))

    def _read_record(self, pin: Pin) -> None:
        program, spec = self._program, self._spec_of_record(*pin.version.arrays[_RECORD].shape)
        with program.aside():
            data = transfers.download(
                saving._fetch(pin.version, _RECORD, spec.layout, program, pin)
            )
        if record := Record.decoded(data, self._root):
            self._earlier, self._earlier_pin, calls = record, pin, record.calls
            self._passed = {calls[k : k + _PREFIX] for k in range(0, len(calls), _PREFIX)}
            note_gaps(program)
            _log.info(
                "skerry: %r has a checkpoint after %d calls", self._name, len(calls) // _PREFIX
            )
        else:
            _log.warning(
                "skerry: %r starts afresh, as its checkpoint was made with another mesh, "
                "instruction set or software",
                self._name,
            )

    def _forget_earlier_run(self) -> None:
        self._earlier, self._passed = Record(self._root, b"", {}, {}), set[bytes]()
        self._earlier_pin = None

    def _key(self, node: Node) -> bytes:
        """Empty if the node has no dependable identity."""
        step, arguments = node.step, node.arguments
        if step.foreign and may_read_anything(node):
            return b""
        if self._is_prepared and any(type(x) is Application for x in arguments[:1]):
            return b""
        if not all(operands := [x.key for x in node.operands]):
            return b""
        if step not in self._steps:
            self._steps[step] = keys.digest(step)
        if type(step) is Read:
            arguments = tuple(
                pickle.loads(x) if type(x) is bytes else x for x in blocks.settle(arguments)
            )
        own, given = self._steps[step], keys.digest(arguments) if arguments else _NO_ARGUMENTS
        if not (own and given):
            return b""
        return keys.joined(self._root, own.bits, given.bits, *operands)

    def _identify(self, node: Node, key: bytes) -> None:
        node.key = key
        self._calls += key[:_PREFIX]
        node.is_passed = self._is_catching_up = key[:_PREFIX] in self._passed

    def _found(self, node: Node) -> Source | None:
        if (shards := self._earlier.small.get(node.key)) is not None:
            return checkpoints.on_driver(np.frombuffer(shards, node.spec.dtype), node.spec)
        pin = self._earlier_pin
        if not (pin and node.key.hex() in pin.version.arrays):
            return None
        (source := _in_store(pin, node)).is_doubted = True  # until it has been read
        return source


_NO_ARGUMENTS = keys.digest(())


def _in_store(pin: Pin, node: Node) -> Source:
    source = saving.stored(
        pin.version, node.key.hex(), checkpoints.flat_spec(node.spec).layout, pin
    )
    source.fetch = partial(checkpoints.restored, source.fetch, node.spec)
    return source


def _is_given(node: Node) -> bool:
    return node.name is not None or bool(node.sources)


def _may_have_to_go(program: Program, node: Node) -> bool:
    may_spill, is_small = program.ledger.disk is not None, checkpoints.is_small(node.spec)
    return not (may_spill or is_small) and may_give_way(program.graph, node)


def _is_sound(program: Program, node: Node) -> bool:
    """A value that carries an error is computed again, so that the next run raises it too."""
    try:
        program.ask(CHECK, [Value(program, node)])
    except MeshError:
        raise
    except Exception:
        return False
    return True
