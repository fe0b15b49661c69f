"""How layouts and meshes show themselves. Nothing here waits, or takes a lock."""
