"""A function's file, server or package changes after it has been applied."""

import contextlib
import functools
import os
import socket
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np
import pytest

import skerry as sk
from tests.support.cases import case, main


def read_before_and_after_a_change(calibrated, first_read):
    """Element [500, 0] as `first_read` gives it, and then by itself, or None if that is refused."""
    with sk.Mesh((2, 2), pure=False):
        rows = sk.arange(2000.0)[:, None] + sk.zeros((2000, 2000))
        sk.to_zarr(rows, "raw.zarr", chunks=(100, 2000))
        Path("calibration.txt").write_text("1")
        raw = sk.open_zarr("raw.zarr")
        y = sk.apply_gufunc(calibrated, "(n)->(n)", raw, output_dtypes=float, vectorize=True)
        first = first_read(y)
        Path("calibration.txt").write_text("2")
        with contextlib.suppress(RuntimeError):
            return first, float(y[500, 0])
    return first, None


@case("wrong")
def element_read_with_others_and_then_alone_has_one_value():
    """The second read cuts other blocks, so it meets none of the first one's digests."""

    def calibrated(line):
        return line + float(Path("calibration.txt").read_text())

    first, second = read_before_and_after_a_change(
        calibrated, lambda y: y[500:503].to_numpy()[0, 0]
    )
    assert second in (first, None), f"the same element was {first}, and then {second}"


@case("wrong")
def change_that_spares_the_first_block_is_noticed():
    """A file changes, which matters to one line alone, and that is read in another block."""

    def calibrated(line):
        return line + float(Path("calibration.txt").read_text()) * (line[0] == 500)

    def first_read(y):
        y[501].to_numpy()
        return y[500:503].to_numpy()[0, 0]

    first, second = read_before_and_after_a_change(calibrated, first_read)
    assert second in (first, None), f"the same element was {first}, and then {second}"


@case("wrong")
def file_that_is_written_again_as_it_was_is_no_change():
    """Nor is a log that the function itself reads and adds to."""

    def calibrated(line):
        with open("log", "a") as log:
            log.write(Path("log").read_text()[:1] or "x")
        return line + float(Path("calibration.txt").read_text())

    with sk.Mesh((2, 2), pure=False):
        rows = sk.arange(2000.0)[:, None] + sk.zeros((2000, 2000))
        sk.to_zarr(rows, "raw.zarr", chunks=(100, 2000))
        raw = sk.open_zarr("raw.zarr")
        Path("calibration.txt").write_text("1")
        y = sk.apply_gufunc(calibrated, "(n)->(n)", raw, output_dtypes=float, vectorize=True)
        for row in (500, 501, 1500, 500):
            assert y[row].to_numpy()[0] == row + 1
            Path("calibration.txt").write_text("1")


@case("wrong")
def change_that_is_read_in_c_and_spares_the_first_block_is_noticed():
    """A NetCDF file changes, which matters to one line alone, and that is read in another block."""
    import netCDF4

    def write(offset):
        with netCDF4.Dataset("offset.nc", "w") as file:
            file.offset = offset

    def calibrated(line):
        with netCDF4.Dataset("offset.nc") as file:
            return line + file.offset * (line[0] == 500)

    def first_read(y):
        y[501].to_numpy()
        first = y[500:503].to_numpy()[0, 0]
        write(2.0)
        return first

    write(1.0)
    first, second = read_before_and_after_a_change(calibrated, first_read)
    assert second in (first, None), f"the same element was {first}, and then {second}"


@case("wrong")
def large_replicas_of_a_function_that_differs_by_worker_are_equal():
    """A function draws an offset once in each process, and its replicas are over 64 MiB."""
    import functools

    import numpy as np

    offset = functools.cache(lambda: float(os.getpid()))
    with sk.Mesh(2), contextlib.suppress(RuntimeError):
        x = sk.zeros(9 * 2**20, placements=(sk.Replicate(),))
        y = sk.apply_gufunc(lambda a: a + offset(), "(n)->(n)", x, output_dtypes=float).persist()
        firsts = np.asarray(sk.local_map(lambda _, a: a[:1], y, placements=(sk.Shard(0),)))
        assert firsts[0] == firsts[1], f"the replicas begin with {firsts}"


@case("wrong")
def change_that_is_in_no_file_and_spares_the_first_block_is_noticed():
    """One line alone depends on whether a file is there, and it is read in another block."""

    def calibrated(line):
        return line + os.path.exists("correction") * (line[0] == 500)

    def first_read(y):
        y[501].to_numpy()
        first = y[500:503].to_numpy()[0, 0]
        Path("correction").touch()
        return first

    first, second = read_before_and_after_a_change(calibrated, first_read)
    assert second in (first, None), f"the same element was {first}, and then {second}"


@case("wrong")
def change_that_is_in_no_file_is_noticed_after_a_large_read():
    """As above, but the first read has too many lines for each to have a digest."""

    def calibrated(line):
        return line + (line[0] == 10_777 and os.path.exists("correction"))

    with sk.Mesh((2, 2), pure=False), contextlib.suppress(RuntimeError):
        rows = sk.arange(100_000.0)[:, None] + sk.zeros((100_000, 40))
        sk.to_zarr(rows, "raw.zarr", chunks=(5000, 40))
        raw = sk.open_zarr("raw.zarr")
        y = sk.apply_gufunc(calibrated, "(n)->(n)", raw, output_dtypes=float, vectorize=True)
        y[1].to_numpy()
        first = y[10_000:20_000].to_numpy()[777, 0]
        Path("correction").touch()
        assert float(y[10_777, 0]) == first


@case("wrong")
def change_in_a_server_is_noticed_after_a_large_read():
    """As above, but the line depends on whether a server answers."""
    with socket.socket() as server, sk.Mesh((2, 2), pure=False), contextlib.suppress(RuntimeError):
        server.bind(("127.0.0.1", 0))
        address = server.getsockname()

        def calibrated(line):
            if line[0] != 10_777:
                return line
            with socket.socket() as client:
                return line + (not client.connect_ex(address))

        rows = sk.arange(100_000.0)[:, None] + sk.zeros((100_000, 40))
        sk.to_zarr(rows, "raw.zarr", chunks=(5000, 40))
        raw = sk.open_zarr("raw.zarr")
        y = sk.apply_gufunc(calibrated, "(n)->(n)", raw, output_dtypes=float, vectorize=True)
        y[1].to_numpy()
        first = y[10_000:20_000].to_numpy()[777, 0]
        server.listen()
        assert float(y[10_777, 0]) == first


@case("wrong")
def change_in_a_server_is_noticed_if_every_line_has_asked_it():
    with socket.socket() as server, sk.Mesh(1, pure=False), contextlib.suppress(RuntimeError):
        server.bind(("127.0.0.1", 0))
        address = server.getsockname()

        def calibrated(line):
            with socket.socket() as client:
                answers = not client.connect_ex(address if line[0] == 10_777 else ("127.0.0.1", 0))
            return line + answers

        rows = sk.arange(100_000.0)[:, None] + sk.zeros((100_000, 40))
        sk.to_zarr(rows, "raw.zarr", chunks=(5000, 40))
        raw = sk.open_zarr("raw.zarr")
        y = sk.apply_gufunc(calibrated, "(n)->(n)", raw, output_dtypes=float, vectorize=True)
        y[1].to_numpy()
        first = y[10_000:30_000].to_numpy()[777, 0]
        server.listen()
        assert float(y[10_777, 0]) == first


@case("promise")
def file_that_a_helper_makes_on_another_worker_is_no_change():

    def start_log():
        Path("log").touch()

    def logged(line):
        if not os.path.exists("log") and line[0] == 1500:
            start_log()
        return line + 1

    with sk.Mesh(2, pure=False):
        rows = sk.arange(2000.0)[:, None] + sk.zeros((2000, 2000))
        sk.to_zarr(rows, "raw.zarr", chunks=(100, 2000))
        raw = sk.open_zarr("raw.zarr")
        y = sk.apply_gufunc(logged, "(n)->(n)", raw, output_dtypes=float, vectorize=True)
        for row in (500, 1500, 500):
            assert y[row].to_numpy()[0] == row + 1


@case("wrong")
def change_to_a_listed_packages_insides_is_refused_by_a_whole_audit_and_sent_by_setup():
    """It touches one line in 4,000, which a sample would miss."""
    import colorsys

    def hue(line):
        return line + (colorsys.hls_to_rgb(0.25, 0.5, 1)[0] if line[0] == 1234 else 0)

    def change():
        colorsys.ONE_THIRD = 0.3

    def found(**options):
        with sk.Mesh(2, **options):
            rows = sk.arange(4000.0)[:, None] + sk.zeros((4000, 1000))
            y = sk.apply_gufunc(hue, "(n)->(n)", rows, output_dtypes=float, vectorize=True)
            return y.persist()[:, 0].to_numpy()[1234]

    change()
    with pytest.raises(RuntimeError, match="setup="):
        found(audit="all")
    assert found(setup=change) == hue(np.full(1, 1234.0))[0]


@case("wrong")
def change_to_a_listed_packages_insides_that_is_undone_before_the_read_is_noticed():
    import colorsys

    def hue(line):
        return line + colorsys.hls_to_rgb(0.25, 0.5, 1)[0]

    with sk.Mesh(2), contextlib.suppress(RuntimeError):
        usual, colorsys.ONE_THIRD = colorsys.ONE_THIRD, 0.3
        y = sk.apply_gufunc(hue, "(n)->(n)", sk.zeros((8, 6)), output_dtypes=float)
        wanted, colorsys.ONE_THIRD = hue(0.0), usual
        assert (found := y.to_numpy()[0, 0]) == wanted, found


@case("wrong")
def patch_round_a_call_is_refused_for_a_function_that_was_imported_by_name():
    from colorsys import hls_to_rgb
    from unittest import mock

    def hue(line):
        return line + hls_to_rgb(0.25, 0.5, 1)[0]

    with sk.Mesh(2, audit=0):
        with mock.patch("colorsys.ONE_THIRD", 0.3):
            y = sk.apply_gufunc(hue, "(n)->(n)", sk.zeros((8, 6)), output_dtypes=float)
        with pytest.raises(RuntimeError, match=r"colorsys.ONE_THIRD has changed.*setup="):
            y.to_numpy()


@case("wrong")
def passing_change_to_a_listed_packages_insides_is_refused_by_persist():
    import colorsys

    def hue(line):
        return line + colorsys.hls_to_rgb(0.25, 0.5, 1)[0]

    with sk.Mesh(2), pytest.raises(RuntimeError, match="setup="):
        colorsys.ONE_THIRD = 0.3
        sk.apply_gufunc(hue, "(n)->(n)", sk.zeros((8, 6)), output_dtypes=float).persist()


@case("wrong")
def file_opened_in_c_that_changes_between_reads_of_other_elements_is_noticed():
    """The reads share no checksum, and the block that is audited again ignores the file."""
    import pyarrow

    def offset(new=None):
        with pyarrow.OSFile(f"{folder}/offset", "w" if new else "r") as file:
            return file.write(bytes([new])) if new else file.read()[0]

    with (
        tempfile.TemporaryDirectory() as folder,
        sk.Mesh(1, pure=False),
        contextlib.suppress(RuntimeError),
    ):
        offset(1)
        rows = sk.arange(2000.0)[:, None] + sk.zeros((2000, 2000))
        sk.to_zarr(rows, f"{folder}/x", chunks=(100, 2000))
        y = sk.apply_gufunc(
            lambda line: line + offset() * (line[0] > 1000),
            *("(n)->(n)", sk.open_zarr(f"{folder}/x")),
            output_dtypes=float,
            vectorize=True,
        )
        y[5].to_numpy()
        offset(2)
        assert (found := y[1500].to_numpy()[0]) == 1501, found


def rows_have_one_version(read):
    """Two far rows need the file, which changes between their reads. Neither is audited."""
    with sk.Mesh(2, audit=0, pure=False), contextlib.suppress(RuntimeError):
        rows = sk.arange(2000.0)[:, None] + sk.zeros((2000, 1000))
        sk.to_zarr(rows, "x", chunks=(100, 1000))
        Path("offset").write_text("1")
        y = sk.apply_gufunc(
            lambda line: line + (int(read()) if line[0] % 1000 == 777 else 0),
            *("(n)->(n)", sk.open_zarr("x")),
            output_dtypes=float,
            vectorize=True,
        )
        assert y[777, 0] == 778
        Path("offset").write_text("2")
        return y[1777, 0].item() == 1778
    return True


@case("wrong")
def file_that_another_program_reads_has_one_version():
    assert rows_have_one_version(lambda: subprocess.check_output(["cat", "offset"]))


@case("wrong")
def file_that_is_read_once_in_c_and_kept_by_the_function_has_one_version():
    import pyarrow

    assert rows_have_one_version(functools.cache(lambda: pyarrow.OSFile("offset").read()))


@case("wrong")
def file_that_is_read_once_in_c_and_kept_in_a_listed_package_has_one_version():
    import pyarrow

    def read():
        if not hasattr(sys, "offset"):
            sys.offset = pyarrow.OSFile("offset").read()
        return sys.offset

    assert rows_have_one_version(read)


if __name__ == "__main__":
    main()
