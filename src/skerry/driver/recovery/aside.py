"""Instructions that the record never sees: replays and checkpoints."""

import contextlib
from collections.abc import Iterable, Iterator

from skerry.cluster.session import Session
from skerry.driver.program import Program
from skerry.driver.stream.ledger import Ledger
from skerry.driver.stream.outbox import Outbox, Pending
from skerry.driver.value import Value
from skerry.layout import Spec

_APART = 2**60  # from the numbers that the user's program gives to its values and steps


class Aside(Program):
    """A second program on the same workers. The first sends nothing while this one is in use."""

    def __init__(self, main: Program, session: Session) -> None:
        super().__init__(main.mesh, main.policy, Ledger(None), fuse=False)
        self.session, self.owner, self.site = session, main.owner, main.site
        self._outbox, self._next_id = Outbox(first_key=_APART), _APART
        self._borrowed: list[Value] = []

    def repeat(self, instruction: Pending, last_uses: Iterable[int] = ()) -> None:
        self._outbox.pending.append(instruction)
        self._outbox.levels.append(0)
        self._outbox.drops.update(last_uses)

    def borrow(self, name: int, spec: Spec) -> Value:
        """One of the main program's values. It is kept, so that it is never dropped from here."""
        self._borrowed.append(Value(self, name, spec, 0))
        return self._borrowed[-1]


@contextlib.contextmanager
def aside(main: Program, session: Session) -> Iterator[Aside]:
    program = Aside(main, session)
    yield program
    program.wait()
