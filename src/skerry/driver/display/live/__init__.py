"""The live page. The driver serves it from what the agents already tell it each second."""

from skerry.driver.display.live.server import link_to, serve
