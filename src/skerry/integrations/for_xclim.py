"""xclim's bootstrap gives `map_blocks` a template that fits only Dask's arrays."""

from skerry.integrations.wrapping import setting, wraps
from skerry.integrations.xarray.blocks import as_one_block

# The function that it maps is written in xarray's terms, and can take our arrays whole.
wraps("xclim.core.bootstrapping:bootstrap_func")(setting(as_one_block))
