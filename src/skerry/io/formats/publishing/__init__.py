"""What the formats share to put a write in its place: claims on folders, and patient steps."""
