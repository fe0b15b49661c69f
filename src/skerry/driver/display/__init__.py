"""What people see of a mesh: its printed forms, its progress and its live page."""
