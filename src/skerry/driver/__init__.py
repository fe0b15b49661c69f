"""The analyst's process: turns plans into one numbered stream of instructions, and keeps books."""
