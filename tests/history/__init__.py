"""A record of requests and faults, checked against docs/promises.md. README.md describes it."""
