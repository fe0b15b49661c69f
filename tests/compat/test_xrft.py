"""The kinds of call in xrft's documentation."""

import xrft

from tests.compat.support import check, examples, field

XY = ["y", "x"]


@examples(
    {
        "spectrum": lambda a, b: xrft.power_spectrum(a, dim=XY, detrend="linear", window="hann"),
        "along a line": lambda a, b: [
            xrft.power_spectrum(a, dim=[d], detrend="linear", scaling="spectrum") for d in XY
        ],
        "there and back": lambda a, b: xrft.ifft(xrft.fft(a, dim=XY), dim=["freq_y", "freq_x"]),
        "real": lambda a, b: xrft.fft(a, dim=XY, real_dim="x", detrend="constant"),
        "window corrected": lambda a, b: xrft.power_spectrum(
            a, dim="x", window="tukey", window_correction=True
        ),
        "cross": lambda a, b: (
            xrft.cross_spectrum(a, b, dim=XY),
            abs(xrft.cross_phase(a, b, dim=XY)),
        ),
        "isotropic": lambda a, b: (
            xrft.isotropic_power_spectrum(a, dim=XY, window="hann", truncate=True),
            xrft.isotropic_cross_spectrum(a, b, dim=XY, truncate=False),
        ),
        "detrend": lambda a, b: [xrft.detrend(a, dim, "linear") for dim in ("y", "x", XY)],
        "padding": lambda a, b: xrft.unpad(xrft.pad(a, x=3, y=2), x=1),
    }
)
def test_xrft(mesh, downloads, example):
    def inputs(on):
        return [on(field(seed, t=6, y=16, x=20), t=2, y=5) for seed in (0, 1)]

    # Truncating an isotropic spectrum drops some of its four bins.
    check(lambda on: example(*inputs(on)), downloads, most=4, atol=1e-7)
