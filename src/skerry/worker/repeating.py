"""What lets a replacement repeat a rank's batches, and shows that it has repeated them exactly.

Nearly all that a worker does follows from its instructions and its messages. The rest goes into a
`Note` on each batch, which the driver keeps, and sends to the replacement with that batch.
"""

import contextlib
import itertools
from collections.abc import Collection, Iterator, Sequence
from typing import Any, NamedTuple

import google_crc32c
import numpy as np

from skerry.errors import MeshError
from skerry.layout import Spec
from skerry.net import values
from skerry.net.logged import LoggedTransport
from skerry.net.transport import Message, Tag
from skerry.plan.instructions import DeferredError
from skerry.plan.stages import Stage
from skerry.plan.steps import Step, Task
from skerry.units import KiB
from skerry.worker.context import Worker
from skerry.worker.error_votes import HEARSAY
from skerry.worker.evidence import docket
from skerry.worker.lazy import Lazy
from skerry.worker.padding import without_padding
from skerry.worker.spill import spill

Outcome = tuple[Sequence[Any], Sequence[DeferredError | None]]  # results, and their errors

_LONGEST_TRANSCRIPT, _LEAST_CHARGE = 64 * KiB, 32  # bytes, and those that any message counts for


class Note(NamedTuple):
    """One rank's, on one batch. Each dict is by the instruction's sequence."""

    mark: int = 0  # a checksum of its errors, and of what came from users' functions and files
    transcripts: dict[int, bytes] = {}  # noqa: RUF012  One is empty if it would be too long.
    choices: dict[int, bytes] = {}  # noqa: RUF012  See `Worker.declare`.
    awaits_verdict: bool = False  # on evidence that a replacement would not have
    why_no_log: str = ""
    deferred_errors: tuple[int, ...] = ()  # the sequences of those that its results carried
    runs_users_code: bool = False  # so it is only for a worker that holds its rank
    kept_copies: int = 0


BLANK = Note()


def may_differ(step: Step) -> bool:
    """Whether the step could give other bits another time, as it runs or reads the user's own."""
    steps = [member.step for member in step.members] if type(step) is Stage else [step]
    return any(x.foreign or (x.is_file and not x.stays_loaded) for x in steps)


class Repeater:
    def __init__(self, worker: Worker, transport: LoggedTransport) -> None:
        self._worker, self._transport = worker, transport
        self._earlier: Note | None = None  # on this batch, if every rank has finished it already
        self._mark, self._transcripts, self._choices = 0, dict[int, bytes](), dict[int, bytes]()
        self.heard: dict[int, bytes] = {}  # what peers know of choices in unfinished batches
        self._unsure: set[int] = set()  # the names of lazy values that `may_differ`
        self._awaits_verdict = self.runs_users_code = False
        self._deferred_errors: set[int] = set()
        # An earlier worker may have made other values, in batches that left no note.
        self.may_have_differed = False
        # If an earlier worker may have begun this batch: the disk of each saved file that it left,
        # and that has served.
        self.kept_copies: list[str] | None = None

    def begin(self, earlier: Note | None) -> None:
        self._earlier, self._mark, self._transcripts, self._choices = earlier, 0, {}, {}
        self._deferred_errors, self.runs_users_code = set(), False
        self.kept_copies = [] if self._transport.is_repeating else None

    def end(self, held: Collection[int]) -> Note:
        """Raises if this batch has been repeated, and has gone otherwise."""
        reply = self._worker.reply
        self._transport.end_batch()
        if self._earlier and self._earlier.mark != self._mark:
            raise MeshError("a function, a file or a disk gave a replacement other results")
        if type(reply) is DeferredError and not self._earlier:
            self.check_error(reply)
        self._unsure = {name for name in self._unsure if name in held}
        has_shown = self._awaits_verdict or bool(self._transcripts) or reply is not None
        self._awaits_verdict = has_shown and bool(docket.evidence)
        why_no_log = self._transport.why_no_log
        runs_users_code = self.runs_users_code or b"" in self._transcripts.values()
        return Note(
            *(self._mark, self._transcripts, self._choices, self._awaits_verdict, why_no_log),
            *(tuple(self._deferred_errors), runs_users_code, len(self.kept_copies or ())),
        )

    def observe(
        self, is_unsure: bool, operands: list[int], names: list[int], outcome: Outcome
    ) -> None:
        """After each instruction. `is_unsure` is whether its step `may_differ`."""
        results, deferred_errors = outcome
        for name, deferred_error in zip(names, deferred_errors):
            if deferred_error:
                self.check_error(deferred_error)
                self._add_to_mark(np.array([name, deferred_error.sequence]))
        if is_unsure or not self._unsure.isdisjoint(operands):
            self.may_have_differed |= self._transport.is_repeating and not self._earlier
            for name, result, error in itertools.zip_longest(names, results, deferred_errors):
                if isinstance(result, Lazy):
                    self._unsure.add(name)
                elif type(result) is np.ndarray and not error:
                    self._add_to_mark(result)

    def once(self, run: Any, step: Step, *given: Any) -> Outcome:
        """Run a step that `acts`, and keep a transcript. If that was kept already, play it back."""
        worker = self._worker
        if self._earlier and (kept := self._earlier.transcripts.get(worker.sequence)) != b"":
            return self._play_back(kept) if kept else ((), ())
        worker.transport = recorder = _Recorder(self._transport)
        try:
            results, deferred_errors = run(step, *given)
        finally:
            worker.transport = self._transport
        if recorder.nbytes or results:
            nbytes = recorder.nbytes + sum(x.nbytes for x in results)
            transcript = recorder.transfers, list(results), list(deferred_errors)
            is_short = nbytes <= _LONGEST_TRANSCRIPT
            self._transcripts[worker.sequence] = values.encode(transcript) if is_short else b""
        return results, deferred_errors

    def earlier_choice(self) -> bytes | None:
        return (self._earlier.choices if self._earlier else self.heard).get(self._worker.sequence)

    @contextlib.contextmanager
    def declaring(self, choice: bytes) -> Iterator[None]:
        self._choices[self._worker.sequence], self._transport.hears_choices = choice, True
        try:
            yield
        finally:
            self._transport.hears_choices = False

    @property
    def may_clash(self) -> bool:
        """Whether an earlier worker could wake in this batch, and write other bytes than this."""
        return self._transport.is_repeating and (self.may_have_differed or bool(spill.mapped))

    def _play_back(self, transcript: bytes) -> Outcome:
        transfers, results, deferred_errors = values.decode(transcript)
        with self._worker.uncounted():
            for sends, sizes in transfers:
                self._worker.transfer(
                    [(peer, np.frombuffer(data, np.uint8)) for peer, data in sends],
                    [(peer, np.empty(size, np.uint8)) for peer, size in sizes],
                )
        return results, deferred_errors

    def check_error(self, deferred_error: DeferredError) -> None:
        """Raises if the earlier worker may not have had it. Its peers would never hear of it, and
        the loss of a machine may be what caused it. A restart knows what to do then."""
        self._deferred_errors.add(deferred_error.sequence)
        if self._earlier:
            is_new = deferred_error.sequence not in self._earlier.deferred_errors
        else:
            is_of_files = isinstance(deferred_error.error, OSError)
            is_new = self._transport.is_repeating and is_of_files
            is_new &= deferred_error.sequence != HEARSAY
        if is_new:
            raise MeshError(f"a replacement could not read or write: {deferred_error.error}")

    def _add_to_mark(self, array: np.ndarray) -> None:
        for part in spill.parts(flat := array.reshape(-1)):
            data = without_padding(flat[part]).view(np.uint8)
            self._mark = google_crc32c.extend(self._mark, data)


class _Recorder:
    """A transport that keeps what it sends, and the sizes of what it receives, up to a point."""

    def __init__(self, transport: LoggedTransport) -> None:
        self._transport, self.nbytes = transport, 0
        self.transfers: list[tuple[list[tuple[int, bytes]], list[tuple[int, int]]]] = []

    def transfer(self, tag: Tag, sends: Sequence[Message], receives: Sequence[Message]) -> None:
        self.nbytes += sum(x.nbytes for _, x in sends) + _LEAST_CHARGE * len([*sends, *receives])
        if self.nbytes <= _LONGEST_TRANSCRIPT:
            sent = [(int(peer), data.tobytes()) for peer, data in sends]
            self.transfers.append((sent, [(int(peer), x.nbytes) for peer, x in receives]))
        self._transport.transfer(tag, sends, receives)

    def offer(self, tag: Tag, peer: int, data: np.ndarray) -> bool:
        return False


def _state(worker: Worker, shards: list[Any]) -> None:
    """All that it has but its values. It says nothing if a function still awaits its verdict."""
    if not docket.evidence:
        worker.reply = worker.sequence, worker.bytes_moved, worker.bytes_read


def take_over(
    worker: Worker, _: list[Any], specs: Sequence[Spec], states: dict[int, tuple[int, int, int]]
) -> list[np.ndarray]:
    """The end of a replacement's prologue. Its payloads have the small values."""
    worker.sequence, worker.bytes_moved, worker.bytes_read = states[worker.rank]
    given = {k: data for payload in worker.payloads for k, data in payload.items()}
    return [
        np.frombuffer(given[k], dtype).reshape(layout.local_shape(worker.rank))
        for k, (layout, dtype) in enumerate(specs)
    ]


STATE = Task(_state, replies=True, alone=True)
