"""Cartopy's axes convert a map before they pass it on to Matplotlib's."""

from skerry.integrations.for_matplotlib import MAPS, draw
from skerry.integrations.wrapping import wraps

wraps(*(f"cartopy.mpl.geoaxes:GeoAxes.{x}" for x in MAPS))(draw)
