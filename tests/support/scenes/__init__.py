"""What several files of cases set up: servers, scripts, mounts and faults."""
