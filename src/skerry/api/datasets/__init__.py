"""Turning xarray's objects into arrays and labels for a save, and back again for a load."""
