"""Each voter has a copy of a manifest, which is more than the store promises to keep."""

from pathlib import Path

import skerry as sk
from tests.support.cases import TRIGGER, case, known_bug, main
from tests.support.scenes.stores import store
from tests.support.stores import begun


@known_bug
@case("promise")
def verify_fails_if_a_voter_has_lost_its_manifests():
    """P50, P93. A damaged copy of the same file is reported."""
    with sk.Mesh(3, machines=3, store=begun("saves")):
        sk.save(sk.arange(600.0), "state")
    assert not store("repair", "saves")[0] and not store("verify", "saves")[0]
    (manifest,) = Path("saves/machine-0/manifests").glob("*/*")
    if TRIGGER:
        manifest.unlink()
    else:
        manifest.write_bytes(manifest.read_bytes()[::-1])
    assert store("verify", "saves")[0] == 1


if __name__ == "__main__":
    main()
