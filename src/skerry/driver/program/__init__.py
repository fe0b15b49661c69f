"""One mesh's calls, from the user's line to the batch that leaves."""
