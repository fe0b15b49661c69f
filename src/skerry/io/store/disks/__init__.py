"""Where bytes are kept. A `Disk` offers the same methods on any volume, and over a link."""
