"""The leading empirical orthogonal functions, by subspace iteration on the time dimension."""

import numpy as np
import seas
import xarray as xr

MODES, SPARE, ROUNDS = 3, 5, 3


def analyse(sst, keep=lambda x: x):
    """The patterns that explain most of the variance, and their time series."""
    weights = np.sqrt(np.cos(np.deg2rad(sst.lat))).astype(sst.dtype)
    mean = sst.mean("time", skipna=False)
    field = keep(((sst - mean) * weights).fillna(0).data.reshape(sst.time.size, -1))

    series = np.random.default_rng(0).normal(size=(sst.time.size, MODES + SPARE)).astype(sst.dtype)
    for _ in range(ROUNDS):
        basis = np.linalg.qr(series).Q
        patterns = keep(basis.T @ field)
        series = np.asarray(field @ patterns.T)
    power, turn = np.linalg.eigh(basis.T @ series)
    power, turn = power[::-1][:MODES], turn[:, ::-1][:, :MODES]

    maps = (turn.T @ patterns).reshape(MODES, *mean.shape) / np.sqrt(sst.time.size).item()
    share = power / float((field**2).sum())
    return xr.Dataset(
        {
            "eof": (("mode", "lat", "lon"), maps),
            "pc": (("time", "mode"), basis @ turn * np.sqrt(sst.time.size)),
            "share": ("mode", share),
        },
        sst.coords,
    ).assign(eof=lambda found: found.eof.where(found.eof != 0) / weights)


def plot(result, figure):
    result, axes = result.compute(), figure.subplots(MODES, 2, width_ratios=(2, 1))
    for mode, (left, right) in enumerate(axes):
        result.eof[mode].plot(ax=left, center=0, robust=True, cbar_kwargs={"label": "°C"})
        left.set(title=f"EOF {mode + 1}: {result.share[mode]:.0%} of the variance", facecolor="0.8")
        result.pc[:, mode].plot(ax=right)
        right.set(title="Its time series", xlabel="", ylabel="standard deviations")
        right.tick_params("x", labelrotation=90)


if __name__ == "__main__":
    seas.main(analyse, plot, "eofs.png")
