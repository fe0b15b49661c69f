"""The kinds of call in the documentation of GCM-Filters."""

from gcm_filters import Filter, FilterShape, GridType

from tests.compat.support import check, examples, field


def with_land(sst):
    wet = 1.0 * (field(1, lat=18, lon=24) > -0.5)
    kind = GridType.REGULAR_WITH_LAND
    return Filter(8, 1, grid_type=kind, grid_vars={"wet_mask": wet}).apply(sst, ["lat", "lon"])


def tapered(sst):
    return Filter(4, 1, FilterShape.TAPER).apply(sst.to_dataset(), ["lat", "lon"])


def singles_on_a_tripolar_grid(sst):
    """It states singles, returns doubles, and refuses a made-up mask."""
    wet = 1.0 * (field(1, lat=18, lon=24) > -0.5)
    wet[0] = 0
    kind, grid = (
        GridType.TRIPOLAR_REGULAR_WITH_LAND_AREA_WEIGHTED,
        {"wet_mask": wet, "area": wet + 1},
    )
    return Filter(4, 1, grid_type=kind, grid_vars=grid).apply(sst.astype("f4"), ["lat", "lon"])


@examples({"with land": with_land, "tapered": tapered, "singles": singles_on_a_tripolar_grid})
def test_gcm_filters(mesh, downloads, example):
    check(lambda on: example(on(field(time=6, lat=18, lon=24), time=1)), downloads)
