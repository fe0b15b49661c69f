"""`skerry.scipy.signal`, beside SciPy. The mesh is 2 by 3, so some shards here are empty."""

import numpy as np
import pytest
from scipy import signal

import skerry as sk
from skerry.scipy import signal as our_signal
from tests.scipy.comparing import On, compare, field, ours, same

B, A = signal.butter(3, 0.2)
SOS = signal.butter(4, 0.2, output="sos")
X = "the samples"
CALLS = [
    ("coherence", (X, X), {"nperseg": 16}),
    ("csd", (X, X), {"nperseg": 16, "average": "median"}),
    ("czt", (X, 7), {}),
    ("decimate", (X, 3), {}),
    ("decimate", (X, 2), {"ftype": "fir"}),
    ("detrend", (X,), {"bp": [20]}),
    ("detrend", (X,), {"type": "constant"}),
    ("envelope", (X,), {"n_out": 9}),
    ("envelope", (X,), {"residual": None}),
    ("filtfilt", (B, A, X), {}),
    ("filtfilt", (B, A, X), {"method": "gust"}),
    ("hilbert", (X, 64), {}),
    ("lfilter", (B, A, X), {}),
    ("lfilter", (B, 1, X), {}),
    ("periodogram", (X, 2.0), {}),
    ("resample", (X, 1), {}),
    ("resample", (X, 20), {"t": np.arange(53.0)}),
    ("resample_poly", (X, 2, 3), {"padtype": "mean"}),
    ("savgol_filter", (X, 7, 2), {"deriv": 1}),
    ("sosfilt", (SOS, X), {}),
    ("sosfiltfilt", (SOS, X), {"padtype": "even"}),
    ("spectrogram", (X,), {"nperseg": 16}),
    ("stft", (X,), {"nperseg": 53, "boundary": None}),
    ("upfirdn", (B, X, 2, 3), {}),
    ("welch", (X,), {"nperseg": 16, "detrend": "linear"}),
    ("zoom_fft", (X, 0.5, 5), {}),
]


@pytest.mark.parametrize(("name", "args", "kwargs"), CALLS, ids=[x[0] for x in CALLS])
def test_along_an_axis(mesh, name, args, kwargs):
    for shape, axis, dtype in ((53, 2, 5), 0, "f8"), ((4, 53, 1), -2, "f4"), ((53,), -1, "i2"):
        if dtype == "i2" and name == "envelope":
            continue
        given = [
            On(field(*shape, dtype=dtype, seed=k)) if x is X else x for k, x in enumerate(args)
        ]
        compare(f"signal.{name}", *given, axis=axis, **kwargs)


def test_other_operands(mesh):
    x, gappy = field(30, 4, 5), field(30, 4, 5)
    gappy[7, 1] = np.nan
    compare("signal.lfilter", On(B), A, On(gappy), 0, On(field(3, 4, 5)), exact=True)
    compare("signal.lfilter", B, A, On(x), 0, field(3, 1, 1), exact=True)
    compare("signal.sosfilt", SOS, On(x), axis=1, zi=On(field(2, 30, 2, 5)), exact=True)
    compare("signal.csd", On(x), field(30, 1, 1), axis=0, nperseg=8)
    compare("signal.csd", field(30), On(x.T), nperseg=8)
    compare("signal.fftconvolve", On(x), field(7, 1, 1), "same", axes=0)
    compare("signal.oaconvolve", On(x), field(1, 2, 3), "valid", axes=(1, 2))
    compare("signal.hilbert2", On(x), axes=(0, 2))


@pytest.mark.parametrize("boundary", ["fill", "wrap", "symm"])
@pytest.mark.parametrize("name", ["convolve2d", "correlate2d"])
def test_small_kernels(mesh, name, boundary):
    compare(f"signal.{name}", On(field(11, 14)), field(4, 5), "same", boundary, 2, exact=True)


@pytest.mark.parametrize("name", ["convolve", "correlate"])
def test_kernels_of_any_dimensions(mesh, name):
    compare(f"signal.{name}", On(field(9, 8, 3)), field(4, 1, 5), "same")
    compare(f"signal.{name}", On(field(40, dtype="i4")), [1, 2, 3, 4] * 3, mode="same")


def test_medians(mesh):
    compare("signal.medfilt", On(field(9, 8, 7)), [3, 5, 1], exact=True)
    compare("signal.medfilt2d", On(field(11, 14)), 5, exact=True)


def test_bad_arguments_raise_scipys_errors_at_the_call(mesh):
    with pytest.raises(ValueError, match="greater than padlen"):
        ours("signal.filtfilt", B, A, On(field(5, 6)))
    with pytest.raises(TypeError, match="unexpected keyword"):
        ours("signal.detrend", On(field(5, 6)), kind="linear")
    with pytest.raises(IndexError):
        ours("signal.detrend", On(field(5, 6)), axis=2)
    with pytest.warns(UserWarning, match="nperseg"):
        our_signal.welch(sk.ones((5, 6)))


@pytest.mark.parametrize("options", [{}, {"axis": 0}, {"axis": 1}, {"type": "constant"}])
@pytest.mark.parametrize(("dtype", "overwrite"), [("f8", False), ("f8", True), ("i4", True)])
def test_the_operand_is_overwritten_only_as_scipy_would(mesh, options, dtype, overwrite):
    x = sk.asarray(values := field(6, 5, 20, dtype=dtype))
    earlier, before = x.copy(), values.copy()
    found = our_signal.detrend(x, overwrite_data=overwrite, **options)
    expected = signal.detrend(values, overwrite_data=overwrite, **options)
    same((found, x, earlier), (expected, values, before))


def test_advice_for_a_line_that_is_too_long():
    with sk.Mesh((2, 2), dry_run=True, sandbox=False):
        x = sk.ones(10**8)
        with pytest.raises(sk.PlanError, match=r"x.reshape\(segments, -1\)"):
            our_signal.sosfilt(SOS, x)
        assert our_signal.sosfilt(SOS, x.reshape(1000, -1)).shape == (1000, 10**5)
        with pytest.raises(sk.PlanError, match='mode="same"'):
            our_signal.convolve2d(x.reshape(10**4, -1), np.ones((3, 3)))
        assert our_signal.convolve2d(x.reshape(10**4, -1), np.ones((3, 3)), "same").size == x.size
