"""A disk fails while a repair is giving a silent save up."""

import errno
from pathlib import Path
from unittest import mock

from skerry.io.store import repair
from skerry.io.store.disks.disk import Disk
from tests.io.store.test_crashes import load, save, store_at
from tests.support.cases import case, main


@case("promise", seconds=60)
def a_silent_save_commits_though_a_disk_fails_as_it_is_being_given_up():
    """Two disks have promised not to take it, and the third cannot say that it has not."""

    def call(disk, method, *arguments, **options):
        if disk._volume._root.name == "C":
            failed.extend([method] * (method == "promise"))
            if failed:
                raise OSError(errno.EIO, "it has failed")
        return real(disk, method, *arguments, **options)

    def clean():
        with store.catalog() as catalog:
            repair.tidy(catalog, abandoned_after=-1.0)

    real, failed, store = Disk.call, [], store_at(Path.cwd(), "ABC")
    save(store, 1)
    with mock.patch.object(Disk, "call", call):
        save(store, 2, between=clean)
    assert load(store) == 2


if __name__ == "__main__":
    main()
