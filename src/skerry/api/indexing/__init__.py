"""Reading and writing through keys. Start at `subscripts`."""
