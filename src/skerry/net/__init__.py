"""Bytes between workers. Nothing here knows what they mean."""
