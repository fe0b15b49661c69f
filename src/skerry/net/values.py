"""What a worker may reply with, as data that the driver can read without running the sender's code.

Workers may run under an account that many people share, and the driver runs under the analyst's
own. Unpickling a reply would give the first the rights of the second. So a value travels as a tree
of MessagePack's own types, in which each list starts with a word that says what it stands for.
"""

import contextlib
import sys
import types
from typing import Any, TypeVar

import msgspec
import numpy as np
from numpy.lib.format import descr_to_dtype, dtype_to_descr

from skerry.net.wire import Bytes, Garbled

_Record = TypeVar("_Record", bound=type[tuple[Any, ...]])
_records: dict[str, Any] = {}
_COLLECTIONS = {kind.__name__: kind for kind in (list, tuple, set, frozenset)}
_ARRAY_BYTES = 1  # an extension type, since those can be read without a copy
_UNSENDABLE = TypeError, OverflowError, RecursionError


def record(kind: _Record) -> _Record:
    """Let replies hold this named tuple. The driver must have imported the module that says so."""
    _records[_name_of(kind)] = kind
    return kind


def encode(value: object) -> bytes:
    """Raises `TypeError` for a value that is not plain data. Any exception can be encoded."""
    return _ENCODER.encode(_tree(value))


def decode(data: Bytes) -> Any:
    try:
        return _value(_DECODER.decode(data))
    except Exception as error:
        raise Garbled(f"a reply could not be read: {error!r}") from None


def _tree(value: Any) -> Any:
    kind = type(value)
    if value is None or kind in (bool, float, bytes) or (kind is str and value.isascii()):
        return value
    if kind is int:
        return value if -(2**63) <= value < 2**63 else ["int", hex(value)]
    if kind in (list, tuple, set, frozenset):
        return [kind.__name__, *map(_tree, value)]
    if isinstance(value, (np.ndarray, np.generic)) and not isinstance(value, (str, bytes)):
        array = np.asarray(value, order="C")
        data = msgspec.msgpack.Ext(_ARRAY_BYTES, array.reshape(-1).view(np.uint8).data)
        word = "array" if isinstance(value, np.ndarray) else "scalar"
        return [word, _tree(array.dtype), array.shape, data]
    if kind in (slice, range):
        return [kind.__name__, _tree(value.start), _tree(value.stop), _tree(value.step)]
    if _records.get(_name_of(kind)) is kind:
        return ["record", _name_of(kind), *map(_tree, value)]
    match value:
        case str():  # a file's name may hold what UTF-8 does not allow
            return ["str", value.encode(errors="surrogatepass")]
        case int():
            return _tree(int(value))
        case complex():
            return ["complex", value.real, value.imag]
        case dict():
            return ["dict", *([_tree(key), _tree(item)] for key, item in value.items())]
        case np.dtype() if not value.hasobject:
            return ["dtype", value.str if value.names is None else _tree(dtype_to_descr(value))]
        case BaseException():
            return ["error", *_error_tree(value)]
    raise TypeError(f"a reply cannot hold a {_name_of(kind)}; see `skerry.net.values.record`")


def _value(tree: Any) -> Any:
    if tree is None or type(tree) in (bool, int, float, str, bytes):
        return tree
    match tree:
        case [str(word), *items] if word in _COLLECTIONS:
            return _COLLECTIONS[word](map(_value, items))
        case ["array" | "scalar" as word, ["dtype", _] as dtype, list(shape), memoryview() as data]:
            array = np.frombuffer(data, _value(dtype)).reshape(shape).copy()
            return array if word == "array" else array[()]
        case ["dtype", description]:
            if not (dtype := descr_to_dtype(_value(description))).hasobject:
                return dtype
        case ["slice" | "range" as word, *bounds]:
            return (slice if word == "slice" else range)(*map(_value, bounds))
        case ["record", str(name), *fields]:
            return _records[name]._make(map(_value, fields))
        case ["dict", *pairs]:
            return {_value(key): _value(item) for key, item in pairs}
        case ["int", str(digits)]:
            return int(digits, 16)
        case ["str", bytes(text)]:
            return text.decode(errors="surrogatepass")
        case ["complex", float(real), float(imaginary)]:
            return complex(real, imaginary)
        case ["error", list(names), text, arguments, dict(attributes)]:
            state = {name: _value(item) for name, item in attributes.items()}
            return _error(names, str(_value(text)), _value(arguments), state)
    raise ValueError("it is not a value")


def _error_tree(error: BaseException) -> list[Any]:
    """Its classes' names, its text, its arguments, and those attributes that are plain data."""
    kind, attributes, text = type(error), {}, "(its text could not be made)"
    with contextlib.suppress(Exception):
        text = str(error)
    try:
        arguments = _tree(_built_in(kind).__reduce__(error)[1])
    except _UNSENDABLE:
        arguments = _tree((text,))
    for name in (*vars(error), *_slots(kind)):
        with contextlib.suppress(AttributeError, *_UNSENDABLE):
            attributes[name] = _tree(getattr(error, name))
    return [[_name_of(base) for base in kind.__mro__], _tree(text), arguments, attributes]


def _error(names: list[str], text: str, arguments: Any, attributes: dict[str, Any]) -> Exception:
    """An exception of the nearest class that this process has already imported.

    No module is imported, and no constructor is run but Python's own, since the sender chooses
    both the class and its arguments. If the text then comes out wrong, a base class is tried.
    """
    for name in names:
        if (kind := _imported(name)) is None or kind is Exception:
            continue
        with contextlib.suppress(Exception):
            is_exact, base = name == names[0], _built_in(kind)
            given = arguments if is_exact else (f"{names[0].partition(':')[2]}: {text}",)
            error: Exception = base.__new__(kind, *given)
            base.__init__(error, *given)
            slots = _slots(kind)
            for key, item in attributes.items():
                if key in slots:
                    slots[key].__set__(error, item)
                elif not callable(getattr(kind, key, None)):  # a method must not be hidden
                    vars(error)[key] = item
            if str(error) == text or (not is_exact and str(error) in (*given, *map(repr, given))):
                return error
    return RuntimeError(f"{names[0].partition(':')[2]}: {text}")


def _imported(name: str) -> type[Exception] | None:
    module, _, path = name.partition(":")
    holder: Any = sys.modules.get(module)
    for part in path.split("."):
        # Unlike `getattr`, this cannot make a module import another.
        holder = vars(holder).get(part) if isinstance(holder, (type, types.ModuleType)) else None
    return holder if isinstance(holder, type) and issubclass(holder, Exception) else None


def _built_in(kind: type[BaseException]) -> Any:
    return next(base for base in kind.__mro__ if base.__module__ == "builtins")


def _slots(kind: type) -> dict[str, types.MemberDescriptorType]:
    """Some of NumPy's exceptions keep their attributes in slots."""
    members = (vars(base).items() for base in kind.__mro__ if "__slots__" in vars(base))
    return {k: v for x in members for k, v in x if isinstance(v, types.MemberDescriptorType)}


def _name_of(kind: type) -> str:
    return f"{kind.__module__}:{kind.__qualname__}"


_ENCODER = msgspec.msgpack.Encoder()
_DECODER = msgspec.msgpack.Decoder(ext_hook=lambda _, data: data)
