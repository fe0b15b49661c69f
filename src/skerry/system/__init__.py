"""What is asked of the operating system: signals, threads, clocks and file systems."""
