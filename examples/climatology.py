"""A monthly climatology and the anomalies from it, in plain xarray."""

import seas
import xarray as xr


def analyse(sst):
    """What is usual for each month, and how far each day or month lies from that."""
    months = sst.groupby("time.month")
    climatology = months.mean()
    return xr.Dataset({"climatology": climatology, "anomaly": months - climatology})


def plot(result, figure):
    top, bottom = figure.subplots(2, height_ratios=(2, 3))
    swing = result.climatology.max("month") - result.climatology.min("month")
    swing.compute().plot(ax=top, cmap="magma_r", cbar_kwargs={"label": "°C"})
    top.set(title="Warmest month less coldest month", facecolor="0.8")
    equator = result.anomaly.sel(lat=slice(-5, 5)).mean("lat")
    equator.compute().plot(ax=bottom, robust=True, cbar_kwargs={"label": "°C"})
    bottom.set(title="Anomaly along the equator", facecolor="0.8")


if __name__ == "__main__":
    seas.main(analyse, plot, "climatology.png")
