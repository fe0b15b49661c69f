"""Elements into and out of a mesh: the driver's memory, the store, and other people's files."""
