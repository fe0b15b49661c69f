"""The kinds of call in the documentation of GCM-Filters."""

from gcm_filters import Filter, FilterShape, GridType

from tests.compat.support import check, examples, field


def with_land(sst):
    wet = 1.0 * (field(1, lat=18, lon=24) > -0.5)
    kind = GridType.REGULAR_WITH_LAND
    return Filter(8, 1, grid_type=kind, grid_vars={"wet_mask": wet}).apply(sst, ["lat", "lon"])


def tapered(sst):
    return Filter(4, 1, FilterShape.TAPER).apply(sst.to_dataset(), ["lat", "lon"])


@examples({"with land": with_land, "tapered": tapered})
def test_gcm_filters(mesh, downloads, example):
    check(lambda on: example(on(field(time=6, lat=18, lon=24), time=1)), downloads)
