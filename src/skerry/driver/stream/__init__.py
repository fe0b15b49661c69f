"""The parts of a `Program`: its unsent instructions, its books, and its choice of what to store."""
