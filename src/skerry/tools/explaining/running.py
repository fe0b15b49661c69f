"""Running the user's function with every operation turned aside to a recorder."""

import sys
from collections.abc import Callable
from inspect import unwrap
from typing import Any

import numpy as np

from skerry.api.array import Array
from skerry.api.calls import program_for
from skerry.api.functions.subscripts import set_item
from skerry.driver import hooks, sites
from skerry.driver.current import entered_here
from skerry.driver.passes.printing import format_schedule
from skerry.errors import PlanError
from skerry.tools.explaining.recorder import Entry, ValueRead
from skerry.tools.explaining.report import Explanation
from skerry.tools.explaining.twins import Twins, arrays_in


def explain(
    fn: Callable[..., Any],
    *arrays: Any,
    costliest_first: bool = False,
    past_reads: bool = False,
    show: bool = True,
) -> Explanation:
    """Print what `fn(*arrays)` would do, line by line, without running it or changing any array.

    If `fn` is one operation, the plans that lost are shown too; otherwise see the result's `why`.

    Parameters
    ----------
    fn
        Your function.
    *arrays
        The arrays, all on one mesh.
    costliest_first
        Order the lines by bytes moved and then by peak memory.
    past_reads
        Where `fn` reads a value, give it zeros and go on. By default the explanation stops there.
    show
        False only returns the explanation.

    Notes
    -----
    It runs nothing, and places and moves no array.

    Examples
    --------
    >>> import skerry as sk
    >>> with sk.Mesh((16, 32), dry_run=True):
    ...     x = sk.ones((600_000, 600_000))
    ...     plan = sk.explain(lambda x: 2 * x + 1, x, show=False)
    >>> plan.bytes_moved
    0
    """
    run = _Run(past_reads)
    real = program_for(arrays, {})
    notes: list[str] = []
    with (
        hooks.setting(hooks.only_dry, True),
        hooks.setting(entered_here, (run.twins.program(real).owner,)),
        hooks.intercepting(run.operation),
    ):
        try:
            kept = fn(*run.twins.of(arrays))
        except ValueRead as stop:
            kept = stop
            notes.append(f"Stopped where a value is read, at {run.last_line()}")
        except PlanError as refusal:
            kept = refusal
            notes.append(f"Refused at {run.last_line()}\n  {refusal}")
    refused = bool(notes) and isinstance(kept, PlanError)
    for recorder in run.twins.recorders.values():
        try:
            recorder.compute_all()  # the results, which `kept` keeps alive
            recorder.read_through([x._value for x in arrays_in(kept) if x._value])
        except PlanError as refusal:
            refused = True
            notes.append(f"Refused, as it is over this mesh's memory_limit:\n  {refusal}")
    del kept
    explanation = Explanation(run.mesh or real.mesh, run.entries, notes, costliest_first)
    recorders = run.twins.recorders.values()
    explanation.bytes_read = sum(x.ledger.decoded for x in recorders)
    explanation.bytes_spilled = sum(x.ledger.spilled for x in recorders)
    explanation.passes = explanation.bytes_read / max(
        1, sum(sum(x.sources.values()) for x in recorders)
    )
    explanation.schedule = "\n\n".join(format_schedule(x) for r in recorders for x in r.schedules)
    explanation.stopped, explanation.refused = bool(notes), refused
    if run.reads:
        notes.append(f"Zeros were made up for each read ({run.reads}), so a real run may differ.")
    if show:
        print(explanation)
    return explanation


class _Run:
    def __init__(self, past_reads: bool) -> None:
        self.twins, self.past_reads = Twins(), past_reads
        self.entries: list[Entry] = []
        self.reads = 0
        self.mesh: tuple[int, ...] = ()  # a script may open its own

    def last_line(self) -> str:
        return sites.describe(self.entries[-1].site if self.entries else 0)

    def operation(self, call: hooks.Call, args: tuple[Any, ...], kwargs: dict[str, Any]) -> Any:
        """Arrays that `fn` reaches through closures and globals are swapped here."""
        operands, named = self.twins.of((args, kwargs))
        program = self.twins.program(program_for(operands, named))
        entry = Entry(hooks.name_of(call, args), program.policy, [])
        entry.operands = [x._spec for x in arrays_in((operands, named))]
        entry.site, bounds = sites.site_of(sys._getframe()), program.ledger.bounds
        self.entries.append(entry)
        program.entry, self.mesh = entry, program.mesh
        try:
            with hooks.setting(entered_here, (program.owner,)):
                result = call(*operands, **named)
        except TypeError:
            self.entries.pop()  # it never ran, and may be tried again with NumPy's signature
            raise
        except ValueRead:
            if not self.past_reads or unwrap(call) is not unwrap(Array.to_numpy):
                raise
            self.reads += 1
            return np.zeros(operands[0].shape, operands[0].dtype)
        finally:
            program.entry, entry.upper_bound = None, program.ledger.bounds > bounds
        for x in arrays_in(operands[:1] if call is set_item else result):
            entry.results.append(x._spec)
            if x._value is not None:
                program.returned(x._value, entry)
        # `x += 1` must leave the name with the user's own array.
        return args[0] if operands and result is operands[0] else result
