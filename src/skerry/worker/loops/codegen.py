"""Writing a loop in LLVM's assembly language.

Every loop is `void loop(int64 *table, a, b, c)`, where the last three are addresses. No fast-math
flag is ever set, so nothing is reassociated or contracted.
"""

import contextlib
import functools
import itertools
from collections.abc import Iterator

import numpy as np

NAN = "0x7FF8000000000000"  # the usual one
_FLOAT = {"add": "fadd", "subtract": "fsub", "multiply": "fmul", "divide": "fdiv"}
_INTEGER = {"add": "add", "subtract": "sub", "multiply": "mul"}
_BITS = {f"{kind}_{op}": op for kind in ("bitwise", "logical") for op in ("and", "or", "xor")}
# The comparison for floats, for signed integers, and for all else.
_TESTS = {
    "less": ("olt", "slt", "ult"),
    "less_equal": ("ole", "sle", "ule"),
    "greater": ("ogt", "sgt", "ugt"),
    "greater_equal": ("oge", "sge", "uge"),
    "equal": ("oeq", "eq", "eq"),
    "not_equal": ("une", "ne", "ne"),
    "isnan": ("uno",),
}


@functools.cache
def register_bytes() -> int:
    """The width of this processor's vectors. Only the compiler's process may ask."""
    from llvmlite.binding import get_host_cpu_features

    return 64 if get_host_cpu_features().get("avx512f") else 32


@functools.cache
def has_fma() -> bool:
    """Whether this processor has fused multiply-add. Only the compiler's process may ask."""
    from llvmlite.binding import get_host_cpu_features

    return bool(get_host_cpu_features().get("fma"))


def element(dtype: str, in_memory: bool = False) -> str:
    if dtype == "?":
        return "i8" if in_memory else "i1"
    return {"f": "float", "d": "double"}.get(dtype) or f"i{8 * np.dtype(dtype).itemsize}"


class Writer:
    """Methods take and return the names of values. A dtype is NumPy's one character."""

    def __init__(self, lanes: int) -> None:
        self.lanes = lanes
        self._code: list[str] = []
        self._declared: set[str] = set()
        self._names = itertools.count()
        self._block = "entry"

    def text(self) -> str:
        head = "define void @loop(ptr %table, ptr %a, ptr %b, ptr %c) nounwind"
        head += ' "prefer-vector-width"="512" {'
        return "\n".join([*sorted(self._declared), head, "entry:", *self._code, "ret void", "}"])

    @contextlib.contextmanager
    def loop(
        self,
        start: str | int,
        stop: str | int,
        step: int = 1,
        carried: list[list[str]] | None = None,
    ) -> Iterator[str]:
        """Gives the index. Each of `carried` is a type and a value, which the body may replace."""
        name, firsts = f"loop{next(self._names)}", list(map(tuple, carried or ()))
        self._code += [f"br label %{name}", f"{name}:"]
        place, before = len(self._code), self._block
        for k, variable in enumerate(carried or ()):
            variable[1] = f"%{name}.{k}"
        self._code += [
            f"%{name}.i = phi i64 [{start}, %{before}], [%{name}.next, %{name}.again]",
            f"%{name}.more = icmp slt i64 %{name}.i, {stop}",
            f"br i1 %{name}.more, label %{name}.body, label %{name}.done",
            f"{name}.body:",
        ]
        self._block = f"{name}.body"
        yield f"%{name}.i"
        for k, ((kind, first), variable) in enumerate(zip(firsts, carried or ())):
            joined = f"phi {kind} [{first}, %{before}], [{variable[1]}, %{name}.again]"
            self._code.insert(place, f"%{name}.{k} = {joined}")
            variable[1] = f"%{name}.{k}"
        self._code += [
            f"br label %{name}.again",
            f"{name}.again:",
            f"%{name}.next = add nsw i64 %{name}.i, {step}",
            f"br label %{name}",
            f"{name}.done:",
        ]
        self._block = f"{name}.done"

    @contextlib.contextmanager
    def only_if(self, condition: str, carried: list[list[str]] | None = None) -> Iterator[None]:
        """Each of `carried` is a type and a value, which the body may replace."""
        name, before = f"if{next(self._names)}", self._block
        firsts = [value for _, value in carried or ()]
        self._code += [f"br i1 {condition}, label %{name}, label %{name}.done", f"{name}:"]
        self._block = name
        yield
        self._code += [f"br label %{name}.done", f"{name}.done:"]
        for first, variable in zip(firsts, carried or ()):
            kind, last = variable
            variable[1] = self.let(f"phi {kind} [{first}, %{before}], [{last}, %{self._block}]")
        self._block = f"{name}.done"

    def row(
        self, length: str, vectors: int = 1, carried: list[list[str]] | None = None
    ) -> Iterator[list[tuple[str, str | None]]]:
        """Loops along a row, some vectors at a time, giving each one's index and mask.

        What is left at the end has a loop of its own, since masks are slow on many processors.
        """
        whole = self.integer("and", length, -vectors * self.lanes)
        with self.loop(0, whole, vectors * self.lanes, carried) as index:
            yield [(self.integer("add", index, k * self.lanes), None) for k in range(vectors)]
        with self.loop(whole, length, self.lanes, carried) as index:
            yield [(index, self.first_lanes(self.integer("sub", length, index)))]

    def let(self, expression: str) -> str:
        name = f"%v{next(self._names)}"
        self._code.append(f"{name} = {expression}")
        return name

    def do(self, statement: str) -> None:
        self._code.append(statement)

    def call(self, name: str, result: str, *operands: tuple[str, str]) -> str:
        self._declared.add(f"declare {result} @{name}({', '.join(kind for kind, _ in operands)})")
        text = f"call {result} @{name}({', '.join(map(' '.join, operands))})"
        if result != "void":
            return self.let(text)
        self._code.append(text)
        return ""

    def integer(self, name: str, a: str | int, b: str | int) -> str:
        if name in ("smin", "smax"):
            return self.call(f"llvm.{name}.i64", "i64", ("i64", str(a)), ("i64", str(b)))
        return self.let(f"{name} i64 {a}, {b}")

    def bits(self, name: str, a: str) -> str:
        """Count a word's leading zeros (ctlz), its trailing zeros (cttz) or its ones (ctpop)."""
        defined = [("i1", "false")] * (name != "ctpop")
        return self.call(f"llvm.{name}.i64", "i64", ("i64", a), *defined)

    def prefetch(self, place: str, is_near: bool = False) -> None:
        """Into the second cache, or the first if it `is_near`. Any address will do, since a
        prefetch never faults."""
        how = "031" if is_near else "021"
        self.call("llvm.prefetch.p0", "void", ("ptr", place), *(("i32", k) for k in how))

    def word(self, pointer: str, index: str | int) -> str:
        return self.let(f"load i64, ptr {self.offset(pointer, index, 8)}")

    def words(self, pointer: str, count: int) -> list[str]:
        return [self.word(pointer, k) for k in range(count)]

    def offset(self, pointer: str, index: str | int, step: str | int = 1) -> str:
        return self.let(f"getelementptr i8, ptr {pointer}, i64 {self.integer('mul', index, step)}")

    def first_lanes(self, count: str) -> str:
        """A mask of the first `count` lanes, which may be negative or more than there are."""
        count = self.integer("smax", self.integer("smin", count, self.lanes), 0)
        limit = self.splat(self.let(f"trunc i64 {count} to i32"), "i32")
        return self.let(f"icmp slt {self.vector('i')} {self._counting('i32')}, {limit}")

    def indices(self, first: str) -> str:
        """A vector of words that count up from the `first`."""
        return self.let(
            f"add {self.vector('l')} {self.splat(first, 'i64')}, {self._counting('i64')}"
        )

    def load(self, place: str, dtype: str, mask: str | None, stride: str | None = None) -> str:
        """A vector of elements that lie side by side, or `stride` bytes apart."""
        kind = self.vector(dtype, in_memory=True)
        if mask or stride:
            name, where, on = self._masked(
                "gather" if stride else "load", place, dtype, mask, stride
            )
            value = self.call(name, kind, where, ("i32", "1"), on, (kind, "zeroinitializer"))
        else:
            value = self.let(f"load {kind}, ptr {place}, align 1")
        return self.cast("B", "?", value) if dtype == "?" else value

    def store(
        self, value: str, place: str, dtype: str, mask: str | None, stride: str | None = None
    ) -> None:
        kind = self.vector(dtype, in_memory=True)
        value = self.cast("?", "B", value) if dtype == "?" else value
        if mask or stride:
            name, where, on = self._masked(
                "scatter" if stride else "store", place, dtype, mask, stride
            )
            self.call(name, "void", (kind, value), where, ("i32", "1"), on)
        else:
            self._code.append(f"store {kind} {value}, ptr {place}, align 1")

    def splat(self, value: str, element: str) -> str:
        kind = f"<{self.lanes} x {element}>"
        first = self.let(f"insertelement {kind} poison, {element} {value}, i64 0")
        return self.let(
            f"shufflevector {kind} {first}, {kind} poison, <{self.lanes} x i32> zeroinitializer"
        )

    def window(self, dtype: str, a: str, b: str, first: int) -> str:
        """A vector of the lanes of `a` and then of `b`, from the `first`."""
        kind, picks = self.vector(dtype), ", ".join(f"i32 {first + k}" for k in range(self.lanes))
        return self.let(f"shufflevector {kind} {a}, {kind} {b}, {self.vector('i')} <{picks}>")

    def splat_at(self, pointer: str, dtype: str) -> str:
        kind = element(dtype, in_memory=True)
        value = self.splat(self.let(f"load {kind}, ptr {pointer}, align 1"), kind)
        return self.cast("B", "?", value) if dtype == "?" else value

    def vector(self, dtype: str, in_memory: bool = False) -> str:
        return f"<{self.lanes} x {element(dtype, in_memory)}>"

    def suffix(self, dtype: str) -> str:
        return f"v{self.lanes}{'f' if dtype in 'fd' else 'i'}{8 * np.dtype(dtype).itemsize}"

    def step(self, name: str, given: str, result: str, a: str, b: str = "", c: str = "") -> str:
        """One line of an expression, on vectors of the dtype `given`."""
        kind, real = self.vector(given), given in "fd"
        if name in _BITS or name in _FLOAT:
            return self.let(f"{(_FLOAT if real else _INTEGER | _BITS)[name]} {kind} {a}, {b}")
        if name in _TESTS or name in ("isinf", "isfinite"):
            return self._test(name, given, a, b)
        match name:
            case "cast":
                return self.cast(given, result, a)
            case "where":
                return self._choose(given, a, b, c)
            case "tidy":
                usual = f"splat ({element(given)} {NAN})"
                return self._choose(given, self._test("isnan", given, a), usual, a)
            case "square":
                return self.step("multiply", given, result, a, a)
            case "sqrt" | "floor" | "ceil" | "trunc" | "rint":
                return self.call(f"llvm.{name}.{self.suffix(given)}", kind, (kind, a))
            case "left_shift" | "right_shift":
                return self._shift(name == "left_shift", given, a, b)
            case "negative":
                return self.let(f"fneg {kind} {a}" if real else f"sub {kind} zeroinitializer, {a}")
            case "absolute" if real:
                return self.call(f"llvm.fabs.{self.suffix(given)}", kind, (kind, a))
            case "absolute":
                is_negative = self._test("less", given, a, "zeroinitializer")
                return self._choose(given, is_negative, self.step("negative", given, result, a), a)
            case "invert" | "logical_not":
                return self.let(f"xor {kind} {a}, splat ({element(given)} -1)")
            case "maximum" | "minimum":
                wins = self._test("greater" if name == "maximum" else "less", given, a, b)
                best = self._choose(given, wins, a, b)
                return self._choose(given, self._test("isnan", given, a), a, best) if real else best
        raise NotImplementedError(name)

    def _test(self, name: str, given: str, a: str, b: str = "") -> str:
        if name in ("isinf", "isfinite"):
            size, infinity = self.step("absolute", given, given, a), "0x7FF0000000000000"
            name = "equal" if name == "isinf" else "less"
            return self._test(name, given, size, f"splat ({element(given)} {infinity})")
        how = _TESTS[name][{"f": 0, "i": 1}.get(np.dtype(given).kind, 2)]
        verb = "fcmp" if given in "fd" else "icmp"
        return self.let(f"{verb} {how} {self.vector(given)} {a}, {b or a}")

    def _choose(self, given: str, condition: str, yes: str, no: str) -> str:
        kind = self.vector(given)
        return self.let(f"select {self.vector('?')} {condition}, {kind} {yes}, {kind} {no}")

    def _shift(self, is_left: bool, given: str, a: str, b: str) -> str:
        """NumPy defines shifts past the width, and LLVM does not."""
        kind, dtype = self.vector(given), np.dtype(given)
        widest = f"splat ({element(given)} {8 * dtype.itemsize - 1})"
        within = self.let(f"icmp ule {kind} {b}, {widest}")
        if dtype.kind == "i" and not is_left:
            return self.let(f"ashr {kind} {a}, {self._choose(given, within, b, widest)}")
        shifted = self.let(f"{'shl' if is_left else 'lshr'} {kind} {a}, {b}")
        return self._choose(given, within, shifted, "zeroinitializer")

    def cast(self, given: str, result: str, a: str) -> str:
        if result == "?":
            return self.step("not_equal", given, "?", a, "zeroinitializer")
        old, new = np.dtype(given), np.dtype(result)
        wider = new.itemsize > old.itemsize or given == "?"
        if new.kind == "f":
            how = {"f": "fpext" if wider else "fptrunc", "i": "sitofp"}.get(old.kind, "uitofp")
        elif wider:
            how = "sext" if old.kind == "i" else "zext"
        else:
            how = "trunc" if new.itemsize < old.itemsize else "bitcast"
        return self.let(f"{how} {self.vector(given)} {a} to {self.vector(result)}")

    def _masked(
        self, verb: str, place: str, dtype: str, mask: str | None, stride: str | None
    ) -> tuple[str, tuple[str, str], tuple[str, str]]:
        """An intrinsic's name, and its operands that say where to go and in which lanes."""
        name, on = f"llvm.masked.{verb}.{self.suffix(dtype)}", mask or "splat (i1 true)"
        if not stride:
            return f"{name}.p0", ("ptr", place), (self.vector("?"), on)
        words = self.vector("l")
        apart = self.let(f"mul {words} {self._counting('i64')}, {self.splat(stride, 'i64')}")
        places = self.let(f"getelementptr i8, ptr {place}, {words} {apart}")
        return f"{name}.v{self.lanes}p0", (f"<{self.lanes} x ptr>", places), (self.vector("?"), on)

    def _counting(self, kind: str) -> str:
        return "<" + ", ".join(f"{kind} {k}" for k in range(self.lanes)) + ">"
