"""Plug-ins for other libraries, which find them by entry point."""
