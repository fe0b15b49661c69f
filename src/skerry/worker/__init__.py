"""One rank: runs each instruction on its own shards."""
