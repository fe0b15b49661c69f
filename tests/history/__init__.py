"""A record of requests and faults, checked against promises.md. README.md describes it."""
