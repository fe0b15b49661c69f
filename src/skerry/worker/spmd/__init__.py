"""The user's own function on every rank, with collectives: the worker's half of `local_map`."""
