"""Percentiles over time, of data that is stored one time step to a chunk. Nobody rechunks."""

import seas


def analyse(sst, **options):
    """The cold, usual and warm temperatures of each place, as for marine heatwaves."""
    return sst.quantile([0.1, 0.5, 0.9], "time", **options).to_dataset(name="percentile")


def plot(result, figure):
    (cold, _, warm), (top, bottom) = result.percentile.compute(), figure.subplots(2)
    warm.plot(ax=top, cmap="inferno", robust=True, center=False, cbar_kwargs={"label": "°C"})
    top.set(title="90th percentile", facecolor="0.8")
    (warm - cold).plot(ax=bottom, cmap="viridis", robust=True, cbar_kwargs={"label": "°C"})
    bottom.set(title="90th percentile less the 10th", facecolor="0.8")


if __name__ == "__main__":
    seas.main(analyse, plot, "percentiles.png")
