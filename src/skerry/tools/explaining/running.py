"""Running the user's function with every operation turned aside to a recorder."""

import sys
import traceback
from collections.abc import Callable
from inspect import unwrap
from typing import Any

import numpy as np

from skerry.api import lazy
from skerry.api.array import Array
from skerry.api.calls import program_for
from skerry.api.functions.subscripts import set_item
from skerry.driver import hooks, looks, sites
from skerry.driver.current import entered_here
from skerry.driver.passes.printing import format_schedule
from skerry.driver.program import Program
from skerry.errors import PlanError
from skerry.tools.explaining.recorder import Entry, Recorder, ValueRead
from skerry.tools.explaining.report import Explanation
from skerry.tools.explaining.twins import Twins, arrays_in

_ENDED = (
    "this array is a stand-in that was made during sk.explain, and has no values. The job has kept "
    "it, perhaps in a cache, an attribute or a dataset; make or open it again"
)


def explain(
    fn: Callable[..., Any],
    *arrays: Any,
    # This puts the lines that move most at the top; the gain was not measured. It is off since the
    # script's own order is easier to follow. Turn it on for a long script.
    # journal/explain-by-twins.md says how lines are charged.
    costliest_first: bool = False,
    # This explains the rest of a job that reads values on its way; the gain was not measured. It is
    # off since reads give zeros, which can mislead the job or reach its results. Turn it on if the
    # explanation stops at a read that steers nothing. See journal/explain-by-twins.md.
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
    real, screen = program_for(arrays, {}), sys.stdout  # The job may point that at a file.
    with looks.explaining("function") as look:
        run = _Run(look, past_reads)
        try:
            explanation = _explain(run, real, fn, arrays, costliest_first)
        finally:
            run.end()
    if show:
        print(explanation, file=screen)
    return explanation


def _explain(
    run: "_Run", real: Program, fn: Callable[..., Any], arrays: Any, costliest_first: bool
) -> Explanation:
    notes: list[str] = []
    with (
        hooks.setting(entered_here, (run.twins.program(real).owner,)),
        hooks.intercepting(run.operation),
    ):
        try:
            if run.look.owns_files:
                run.look.files.check_committed()
            kept = fn(*run.twins.of_argument(arrays))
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
    return explanation


class _Run:
    def __init__(self, look: looks.Look, past_reads: bool) -> None:
        self.look, self.twins, self.past_reads = look, Twins(), past_reads
        self._loaded: dict[int, tuple[Any, Any]] = {}  # xarray's variables, with what they held
        self.entries: list[Entry] = []
        self.reads = 0
        self.mesh: tuple[int, ...] = ()  # a script may open its own

    def end(self) -> None:
        """Stand-ins must not outlive it, or a real job that met one would only pretend to run."""
        for variable, data in self._loaded.values():
            variable._data = data
        for mesh in self.look.meshes:
            if isinstance(mesh._program, Recorder):
                mesh._program.has_ended = True
            mesh._program.why_closed = _ENDED
            mesh.close()

    def _note_zeros(self) -> None:
        """They must reach neither a file nor, by xarray's `load`, one of the user's datasets."""
        if not self.reads:
            self.look.files.check_zeros()
        self.reads += 1
        self.look.made_up[:] = [True]
        if "xarray" not in sys.modules:
            return
        for frame, _ in traceback.walk_stack(sys._getframe()):
            is_xarrays = frame.f_globals.get("__name__", "").startswith("xarray.")
            if is_xarrays and frame.f_code.co_name in ("load", "load_async"):
                for x in _variables_of(frame.f_locals.get("self")):
                    self._loaded.setdefault(id(x), (x, x._data))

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
        # xarray would put the copy that `x -= 1` makes of a lazy array in the user's own dataset.
        is_in_place = entry.name.endswith(" in place") and operands[0] is not args[0]
        try:
            with (
                hooks.setting(entered_here, (program.owner,)),
                hooks.setting(lazy.keeps_views, is_in_place or lazy.keeps_views.get()),
            ):
                result = call(*operands, **named)
        except TypeError:
            self.entries.pop()  # it never ran, and may be tried again with NumPy's signature
            raise
        except ValueRead:
            if not self.past_reads or unwrap(call) is not unwrap(Array.to_numpy):
                raise
            self._note_zeros()
            return np.zeros(operands[0].shape, operands[0].dtype)
        finally:
            program.entry, entry.upper_bound = None, program.ledger.bounds > bounds
        for x in arrays_in(operands[:1] if call is set_item else result):
            entry.results.append(x._spec)
            if x._value is not None:
                program.returned(x._value, entry)
        # `x += 1` must leave the name with the user's own array.
        return args[0] if operands and result is operands[0] else result


def _variables_of(owner: Any) -> list[Any]:
    xarray = sys.modules["xarray"]
    if isinstance(owner, xarray.DataTree):
        return [x for node in owner.subtree for x in node.variables.values()]
    if isinstance(owner, xarray.Dataset):
        return list(owner.variables.values())
    return [owner] if isinstance(owner, xarray.Variable) else []
