"""Every promise, checked from outside while things break. README.md describes it.

`driver.py` and `jobs.py` are an analyst, `worlds.py` and `harms.py` are the machines and their
troubles, and `lane.py` puts the two together. All they do is write a record, which `checker.py`
judges afterwards. `campaign.py` runs several lanes at once.
"""
