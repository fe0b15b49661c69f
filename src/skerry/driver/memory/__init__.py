"""The driver's account of the workers' memory."""
