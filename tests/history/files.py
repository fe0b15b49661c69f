"""What a user's file may hold after some writes. It is the model for `check.writes_add_up`.

A file is a dict of variables, and a variable is a list of rows. Each row that is written has a
label of its own, which can be read back from its values. In a *state*, each row is the set of the
labels that it may have.
"""

import itertools

MOST_ROWS = 2048
DATES = 1  # The number by which the rows of a right time axis are labelled.
IN_PLACE = "r+", "region", "flip"
REPLACING = "w", "overwrite"


def labels(number, rows):
    return [number * MOST_ROWS + row for row in range(rows)]


def applied(write, state, is_blank=False):
    """The state after the whole of this write, or else after only its template."""
    mode, old = write["mode"], state.get("sst", [])
    new = [{"fill" if is_blank else label} for label in labels(write["number"], write["rows"])]
    if is_blank and mode in IN_PLACE:
        return state
    if mode == "create":
        return {"sst": new, "kept": new[:4]}
    if mode == "w":
        return {"sst": new}
    if mode == "add":
        dates = [{label} for label in labels(DATES, write["rows"])]
        return state | {f"v{write['number']}": new, "time": dates}
    if mode == "append":
        new = old + new
    elif mode == "flip":
        new = old[::-1]
    elif mode in IN_PLACE:
        new = old[: write["start"]] + new + old[write["start"] + len(new) :]
    return state | {"sst": new}


def outcomes(write, state):
    """Every state that this write may leave."""
    new = applied(write, state)
    if write.get("dry"):
        return [state]
    if write.get("part") == "template":
        return [applied(write, state, is_blank=True)] + [state] * (write["event"] != "ok")
    if write.get("is_replaced"):  # Its template has given way to another program's file.
        return [] if write["event"] == "ok" else [state]
    if write["event"] == "ok":
        return [new]
    if write.get("part") == "filling":
        return after_a_failed_filling(write, state, new)
    if write["path"].endswith(".nc") or write["mode"] in REPLACING:
        return [state, new]
    if write["mode"] in IN_PLACE:
        return [state | {"sst": [a | b for a, b in zip(state["sst"], new["sst"])]}]
    if write["mode"] == "add":
        return [state, new, state | {"time": new["time"]}]
    # An append that was refused has not happened. One that was interrupted may have ended first.
    return [state] if "StoreError" in write["kinds"] else [state, new]


def after_a_failed_filling(write, state, new):
    """`state` is from before the template."""
    blank = applied(write, state, is_blank=True)
    if write["path"].endswith(".nc"):  # A stray Ctrl-C may come before the filling has begun.
        is_stray = "KeyboardInterrupt" in write["kinds"] and write.get("harm") != "ctrl_c"
        return [state, new] + [blank] * is_stray
    return [{name: [a | b for a, b in zip(blank[name], new[name])] for name in new}]


def states(writes):
    """After these writes, taken one at a time in any order that their times allow.

    Once its filling has begun, a template counts as a part of that write.
    """
    filled = {x["number"] for x in writes if x.get("part") == "filling"}
    writes = [x for x in writes if x.get("part") != "template" or x["number"] not in filled]
    for order in itertools.permutations(writes):
        if not any(b["end"] < a["t"] for a, b in itertools.combinations(order, 2)):
            reached = [{}]
            for write in order:
                reached = [new for state in reached for new in outcomes(write, state)]
            yield from reached


def fits(rows, allowed):
    return len(rows) == len(allowed) and all(row in own for row, own in zip(rows, allowed))


def is_explained(poll, writes):
    """A replacement that failed may leave no array that opens, but then a whole hidden one.

    That excuse ends once a later write has returned.
    If its script was killed, no error says where that is. So it must not be named as litter.
    """
    found, possible = poll["found"], list(states(writes))
    if "sst" not in found:
        returned = [x["t"] for x in writes if x["event"] == "ok" and not x.get("dry")]
        failed = [x["end"] for x in writes if x["mode"] in REPLACING and x["event"] != "ok"]
        has_failed = any(end > max(returned, default=0) for end in failed)
        is_killed = any("is_killed" in x for x in writes)
        hidden = poll["hidden"] + ([] if is_killed else poll.get("litter", []))
        return has_failed and any(fits(x, y["sst"]) for x in hidden for y in possible)
    return any(
        found.keys() == state.keys() and all(fits(found[name], state[name]) for name in state)
        for state in possible
    )
