"""A listing as LLVM's assembly language: nested loops, the innermost on whole vectors.

    void loop(int64 *call, int64 *regions)

`call` has the number of regions, the box to fill (start and stop of each dimension), and the
result's entry. Each region has its own box, and an entry for each leaf. An entry is the address
that index (0, 0, ...) would have, and the bytes from one index to the next in each dimension.
No fast-math flag is ever set, so nothing is reassociated or contracted.
"""

import itertools

import numpy as np

from skerry.worker.fused.loops import Request

_FLOAT = {"add": "fadd", "subtract": "fsub", "multiply": "fmul", "divide": "fdiv"}
_INTEGER = {"add": "add", "subtract": "sub", "multiply": "mul"}
_BITS = {f"{kind}_{op}": op for kind in ("bitwise", "logical") for op in ("and", "or", "xor")}
_ORDER = {"less": "lt", "less_equal": "le", "greater": "gt", "greater_equal": "ge"}


def assemble(wanted: Request) -> str:
    return _Writer(wanted).text()


def _element(dtype: str, in_memory: bool = False) -> str:
    if dtype == "?":
        return "i8" if in_memory else "i1"
    return {"f": "float", "d": "double"}.get(dtype) or f"i{8 * np.dtype(dtype).itemsize}"


class _Writer:
    def __init__(self, wanted: Request) -> None:
        self._lines, self._walks, self._ndim = wanted
        self._lanes = min(32, 64 // max(np.dtype(line.dtype).itemsize for line in self._lines))
        self._code: list[str] = []
        self._declared: set[str] = set()
        self._names = itertools.count()
        self._block = "entry"

    def text(self) -> str:
        ndim, dtypes = self._ndim, [line.dtype for line in self._lines if line.name == "leaf"]
        count, *given = self._words("%call", 3 * ndim + 2)
        width = 2 * ndim + len(dtypes) * (ndim + 1)
        region, end = self._begin_loop("0", count, 1)
        row = self._let(
            f"getelementptr i64, ptr %regions, i64 {self._let(f'mul i64 {region}, {width}')}"
        )
        words = self._words(row, width)
        bounds = [
            self._call(f"llvm.{'smin' if k % 2 else 'smax'}.i64", "i64", ("i64", a), ("i64", b))
            for k, (a, b) in enumerate(zip(given, words[: 2 * ndim]))
        ]
        entries = [words[k : k + ndim + 1] for k in range(2 * ndim, width, ndim + 1)]
        entries.append(given[2 * ndim :])
        starts = [self._let(f"inttoptr i64 {entry[0]} to ptr") for entry in entries]
        fixed = {
            k: self._splat_at(starts[k], dtypes[k]) for k, w in enumerate(self._walks) if w == "c"
        }
        ends = [end]
        for d in range(ndim - 1):
            index, end = self._begin_loop(bounds[2 * d], bounds[2 * d + 1], 1)
            starts = [self._offset(s, index, entry[1 + d]) for s, entry in zip(starts, entries)]
            ends.append(end)
        start, stop = bounds[-2:]
        # Whole vectors first, then one masked vector for what is left of the row.
        left = self._let(f"and i64 {self._let(f'sub i64 {stop}, {start}')}, {self._lanes - 1}")
        middle = self._call(
            "llvm.smax.i64", "i64", ("i64", start), ("i64", self._let(f"sub i64 {stop}, {left}"))
        )
        for first, last, masked in ((start, middle, False), (middle, stop, True)):
            index, end = self._begin_loop(first, last, self._lanes)
            self._body(index, left if masked else None, starts, [e[-1] for e in entries], fixed)
            self._end_loop(*end)
        for end in reversed(ends):
            self._end_loop(*end)
        head = 'define void @loop(ptr %call, ptr %regions) nounwind "prefer-vector-width"="512" {'
        return "\n".join([*sorted(self._declared), head, "entry:", *self._code, "ret void", "}"])

    def _body(
        self,
        index: str,
        left: str | None,
        starts: list[str],
        steps: list[str],
        fixed: dict[int, str],
    ) -> None:
        counting = "<" + ", ".join(f"i64 {k}" for k in range(self._lanes)) + ">"
        mask = "splat (i1 true)"
        if left:
            mask = self._let(f"icmp slt {self._vector('l')} {counting}, {self._splat(left, 'i64')}")
        on, values = (self._vector("?"), mask), list[str]()
        for name, dtype, operands in self._lines:
            if name != "leaf":
                given = self._lines[operands[-1]].dtype
                values.append(self._step(name, given, dtype, *(values[k] for k in operands)))
                continue
            (k,), kind = operands, self._vector(dtype, in_memory=True)
            if (walk := self._walks[k]) in "cz":
                values.append(fixed.get(k) or self._splat_at(starts[k], dtype))
                continue
            place = self._offset(
                starts[k], index, steps[k] if walk == "g" else np.dtype(dtype).itemsize
            )
            rest = ("i32", "1"), on, (kind, "zeroinitializer")
            if walk == "g":
                apart = self._let(
                    f"mul {self._vector('l')} {counting}, {self._splat(steps[k], 'i64')}"
                )
                places = self._let(f"getelementptr i8, ptr {place}, {self._vector('l')} {apart}")
                name = f"llvm.masked.gather.{self._suffix(dtype)}.v{self._lanes}p0"
                loaded = self._call(name, kind, (f"<{self._lanes} x ptr>", places), *rest)
            else:
                name = f"llvm.masked.load.{self._suffix(dtype)}.p0"
                loaded = (
                    self._call(name, kind, ("ptr", place), *rest)
                    if left
                    else self._let(f"load {kind}, ptr {place}, align 1")
                )
            values.append(self._step("cast", "B", "?", loaded) if dtype == "?" else loaded)
        dtype = self._lines[-1].dtype
        result = self._step("cast", "?", "B", values[-1]) if dtype == "?" else values[-1]
        kind, place = (
            self._vector(dtype, True),
            self._offset(starts[-1], index, np.dtype(dtype).itemsize),
        )
        if left:
            name = f"llvm.masked.store.{self._suffix(dtype)}.p0"
            self._call(name, "void", (kind, result), ("ptr", place), ("i32", "1"), on)
        else:
            self._code.append(f"store {kind} {result}, ptr {place}, align 1")

    def _step(self, name: str, given: str, result: str, a: str, b: str = "", c: str = "") -> str:
        """One line of the listing, on vectors of the dtype `given`."""
        kind, let, real = self._vector(given), self._let, given in "fd"
        signed = np.dtype(given).kind == "i"

        def test(name: str, *operands: str) -> str:
            return self._step(name, given, "?", *operands)

        def choose(condition: str, yes: str, no: str) -> str:
            return let(f"select {self._vector('?')} {condition}, {kind} {yes}, {kind} {no}")

        def intrinsic(name: str) -> str:
            return self._call(f"llvm.{name}.{self._suffix(given)}", kind, (kind, a))

        if name in _BITS or name in _FLOAT:
            return let(f"{(_FLOAT if real else _INTEGER | _BITS)[name]} {kind} {a}, {b}")
        if name in _ORDER:
            compare = "fcmp o" if real else "icmp s" if signed else "icmp u"
            return let(f"{compare}{_ORDER[name]} {kind} {a}, {b}")
        match name:
            case "cast":
                return self._cast(given, result, a)
            case "where":
                return choose(a, b, c)
            case "tidy":
                return choose(test("isnan", a), f"splat ({_element(given)} 0x7FF8000000000000)", a)
            case "equal":
                return let(f"{'fcmp oeq' if real else 'icmp eq'} {kind} {a}, {b}")
            case "not_equal":
                return let(f"{'fcmp une' if real else 'icmp ne'} {kind} {a}, {b}")
            case "square":
                return self._step("multiply", given, result, a, a)
            case "sqrt" | "floor" | "ceil" | "trunc" | "rint":
                return intrinsic(name)
            case "left_shift" | "right_shift":  # NumPy defines shifts past the width, and LLVM not
                widest = f"splat ({_element(given)} {8 * np.dtype(given).itemsize - 1})"
                within = let(f"icmp ule {kind} {b}, {widest}")
                if name == "right_shift" and signed:
                    return let(f"ashr {kind} {a}, {choose(within, b, widest)}")
                shifted = let(f"{'shl' if name == 'left_shift' else 'lshr'} {kind} {a}, {b}")
                return choose(within, shifted, "zeroinitializer")
            case "negative":
                return let(f"fneg {kind} {a}" if real else f"sub {kind} zeroinitializer, {a}")
            case "absolute" if real:
                return intrinsic("fabs")
            case "absolute":
                return choose(
                    test("less", a, "zeroinitializer"), self._step("negative", given, result, a), a
                )
            case "invert" | "logical_not":
                return let(f"xor {kind} {a}, splat ({_element(given)} -1)")
            case "isnan":
                return let(f"fcmp uno {kind} {a}, {a}")
            case "isinf" | "isfinite":
                infinity = f"splat ({_element(given)} 0x7FF0000000000000)"
                return test("equal" if name == "isinf" else "less", intrinsic("fabs"), infinity)
            case "maximum" | "minimum":
                found = choose(test("greater" if name == "maximum" else "less", a, b), a, b)
                return choose(test("isnan", a), a, found) if real else found
        raise NotImplementedError(name)

    def _cast(self, given: str, result: str, a: str) -> str:
        if result == "?":
            return self._step("not_equal", given, "?", a, "zeroinitializer")
        old, new = np.dtype(given), np.dtype(result)
        wider = new.itemsize > old.itemsize or given == "?"
        if new.kind == "f":
            how = {"f": "fpext" if wider else "fptrunc", "i": "sitofp"}.get(old.kind, "uitofp")
        elif wider:
            how = "sext" if old.kind == "i" else "zext"
        else:
            how = "trunc" if new.itemsize < old.itemsize else "bitcast"
        return self._let(f"{how} {self._vector(given)} {a} to {self._vector(result)}")

    def _begin_loop(self, start: str, stop: str, step: int) -> tuple[str, tuple[str, int]]:
        name = f"loop{next(self._names)}"
        self._code += [
            f"br label %{name}",
            f"{name}:",
            f"%{name}.i = phi i64 [{start}, %{self._block}], [%{name}.next, %{name}.again]",
            f"%{name}.more = icmp slt i64 %{name}.i, {stop}",
            f"br i1 %{name}.more, label %{name}.body, label %{name}.done",
            f"{name}.body:",
        ]
        self._block = f"{name}.body"
        return f"%{name}.i", (name, step)

    def _end_loop(self, name: str, step: int) -> None:
        self._code += [
            f"br label %{name}.again",
            f"{name}.again:",
            f"%{name}.next = add nsw i64 %{name}.i, {step}",
            f"br label %{name}",
            f"{name}.done:",
        ]
        self._block = f"{name}.done"

    def _let(self, expression: str) -> str:
        name = f"%v{next(self._names)}"
        self._code.append(f"{name} = {expression}")
        return name

    def _call(self, name: str, result: str, *operands: tuple[str, str]) -> str:
        self._declared.add(f"declare {result} @{name}({', '.join(kind for kind, _ in operands)})")
        text = f"call {result} @{name}({', '.join(map(' '.join, operands))})"
        if result != "void":
            return self._let(text)
        self._code.append(text)
        return ""

    def _words(self, pointer: str, count: int) -> list[str]:
        places = (self._let(f"getelementptr i64, ptr {pointer}, i64 {k}") for k in range(count))
        return [self._let(f"load i64, ptr {place}") for place in places]

    def _offset(self, pointer: str, index: str, step: str | int) -> str:
        return self._let(
            f"getelementptr i8, ptr {pointer}, i64 {self._let(f'mul i64 {index}, {step}')}"
        )

    def _splat(self, value: str, element: str) -> str:
        kind = f"<{self._lanes} x {element}>"
        first = self._let(f"insertelement {kind} poison, {element} {value}, i64 0")
        return self._let(
            f"shufflevector {kind} {first}, {kind} poison, <{self._lanes} x i32> zeroinitializer"
        )

    def _splat_at(self, pointer: str, dtype: str) -> str:
        element = _element(dtype, in_memory=True)
        found = self._splat(self._let(f"load {element}, ptr {pointer}, align 1"), element)
        return self._cast("B", "?", found) if dtype == "?" else found

    def _vector(self, dtype: str, in_memory: bool = False) -> str:
        return f"<{self._lanes} x {_element(dtype, in_memory)}>"

    def _suffix(self, dtype: str) -> str:
        return f"v{self._lanes}{'f' if dtype in 'fd' else 'i'}{8 * np.dtype(dtype).itemsize}"
