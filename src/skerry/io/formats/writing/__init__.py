"""Writing any format: the targets, and the workers' part."""
