"""`hvplot(rasterize=True)` makes these same calls."""

import datashader
import numpy as np

from tests.compat.support import examples, field

CANVAS = datashader.Canvas(5, 4)


@examples(
    {
        "shade": lambda x: datashader.tf.shade(x, how="linear"),
        "raster": lambda x: CANVAS.raster(x),
        "quadmesh": lambda x: CANVAS.quadmesh(source=x, x="lon", y="lat"),
    }
)
def test_one_map_is_read_and_drawn(mesh, downloads, example):
    maps = field(time=3, lat=12, lon=20)
    drawn = example(maps.chunk(chunked_array_type="skerry")[1])
    assert downloads == [12 * 20]
    np.testing.assert_array_equal(drawn, example(maps[1]))
