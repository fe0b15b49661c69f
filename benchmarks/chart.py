"""Draw compare.py's results: python benchmarks/chart.py [PICTURE]"""

import json
import statistics
import sys

import matplotlib.pyplot as plt
from compare import HERE, RESULTS

# Mid tones on a transparent ground, so that one picture serves light and dark pages.
INK, OURS, THEIRS, DOTS = "#788390", "#1f8fd6", "#8b949e66", "#e07b1a"
PANELS = {"medium": "A 2.1 GB ensemble", "small": "A 67 MB ensemble"}
ROWS = [
    ("Skerry, first run", "skerry", "run"),
    ("Skerry, second run", "skerry", "warm run"),
    ("Numba, tiled by hand", "tiled", "run"),
    ("Numba, fused by hand", "hand", "run"),
    ("JAX, compiled beforehand", "jax", "run"),
    ("Dask, stencil rewritten", "dask", "run"),
    ("PyTorch DTensor", "dtensor", "run"),
    ("NumPy", "numpy", "run"),
]


def draw(axes: plt.Axes, title: str, record: dict) -> None:
    for row, (_, system, phase) in enumerate(ROWS):
        if not (runs := record["runs"].get(system)):
            axes.text(0, row, "  not measured", va="center", style="italic")
            continue
        seconds = [run[phase] for run in runs]
        middle, ours = statistics.median(seconds), system == "skerry"
        axes.barh(row, middle, 0.66, color=OURS if ours else THEIRS)
        axes.plot(seconds, [row] * len(seconds), "|", color=DOTS, markersize=7, clip_on=False)
        digits = 0 if middle >= 20 else 1 if middle >= 2 else 2
        label = f"{middle:.{digits}f} s{' *' if 'extrapolated_from' in runs[0] else ''}"
        if len(runs) > 1:
            label += f"  (worst {max(seconds):.{digits}f})"
        style = {"color": OURS, "weight": "bold"} if ours else {}
        place = {"xytext": (6, 0), "textcoords": "offset points", "va": "center"}
        axes.annotate(label, (max(seconds), row), **place, **style)
    axes.set_title(title, loc="left", weight="bold")
    axes.set_xlim(0, 1.6 * axes.get_xlim()[1])
    axes.set_xticks([])
    axes.tick_params(length=0, labelcolor=INK)
    axes.spines[["top", "right", "bottom"]].set_visible(False)


def main() -> None:
    results = json.loads(RESULTS.read_text())
    plt.rcParams.update({"text.color": INK, "axes.edgecolor": INK, "svg.hashsalt": "skerry"})
    figure, panels = plt.subplots(1, 2, figsize=(10, 3.6), sharey=True, layout="constrained")
    for axes, (size, title) in zip(panels, PANELS.items()):
        draw(axes, title, results[size])
    panels[0].set_yticks(range(len(ROWS)), [label for label, *_ in ROWS])
    panels[0].invert_yaxis()
    machines = " and ".join(dict.fromkeys(results[size]["machine"] for size in PANELS))
    note = f"The main job on {machines}. Bars are medians, and ticks are single runs."
    if "extrapolated_from" in json.dumps(results):
        note += "  * Extrapolated from fewer cycles."
    figure.supxlabel(note, fontsize=8.5)
    target = sys.argv[1] if sys.argv[1:] else HERE.parent / "docs/images/main-job.svg"
    figure.savefig(target, transparent=True, metadata={"Date": None})


if __name__ == "__main__":
    main()
