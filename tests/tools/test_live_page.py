import contextlib
import os
import re
import signal
import socket
import threading
import time
import urllib.error
import urllib.parse
import urllib.request

import pytest
from playwright.sync_api import expect

import skerry as sk

PATIENCE = {"timeout": 60_000}


def test_the_page_follows_a_run_a_failure_and_a_recovery(page, tmp_path):
    release = tmp_path / "release"

    def straggle(comm, shard):
        while comm.rank == 2 and not release.exists():
            time.sleep(0.05)
        return shard + comm.all_reduce(shard.sum(), axis=1)

    def analyst():
        sk.local_map(straggle, x, placements=x.placements, timeout=200).to_numpy()  # <b>slow</b>

    with sk.Mesh((1, 4), machines=2, shard_above=0, deadline=100) as mesh:
        page.goto(mesh.dashboard())
        expect(page.locator("#state")).to_have_text("idle", **PATIENCE)
        expect(page.locator("#memory .grid div")).to_have_count(4)
        x = sk.ones((400, 400), placements=(sk.Replicate(), sk.Shard(0)))
        turned = x.redistribute((sk.Replicate(), sk.Shard(1)))
        assert mesh.stats().bytes_moved > turned.nbytes / 2
        moved = sk.units.format_bytes(mesh.stats().bytes_moved)
        expect(page.locator("#traffic small")).to_contain_text(f"{moved} so far", **PATIENCE)
        expect(page.locator("#memory small")).to_contain_text(re.compile(r"most [\d.]+ MiB"))

        thread = threading.Thread(target=analyst)
        thread.start()
        try:
            expect(page.locator("#line")).to_contain_text("# <b>slow</b>", **PATIENCE)
            expect(page.locator("#slowest")).to_contain_text("rank 2 on machine 1:", **PATIENCE)
            expect(page.locator("#counts")).to_contain_text("3 waiting", **PATIENCE)
            page.locator("#waiting .grid div").nth(3).hover()
            expect(page.locator("#worker")).to_contain_text(f"{mesh.workers[3].pid}: waiting for")
        finally:
            release.touch()
            thread.join()

        os.kill(mesh.workers[1].pid, signal.SIGKILL)
        expect(page.locator("#state")).to_have_text("failed", **PATIENCE)
        expect(page.locator("#cause")).to_contain_text("rank 1 on machine 0 was killed")
        expect(page.locator("#memory .lost")).to_have_text(["1"])
        mesh.recover()
        expect(page.locator("#verdict")).to_contain_text("Recovery 1", **PATIENCE)


def test_nothing_is_served_without_the_token(mesh):
    link = mesh.dashboard()
    address, token = link.split("/?token=")
    assert address.startswith("http://127.0.0.1:")
    fetch = urllib.request.build_opener(urllib.request.ProxyHandler({})).open
    other = mesh.dashboard().split("=")[1]
    for wrong in ("", "?token=", f"?token={token[:-1]}", f"?token={other}", "?token=%ff") * 4:
        for path in ("/", "/state"):
            with pytest.raises(urllib.error.HTTPError, match="403"):
                fetch(address + path + wrong)
    assert b'"workers"' in fetch(f"{address}/state?token={token}").read()


def test_the_next_mesh_can_have_the_same_port_at_once(mesh):
    with sk.Mesh(1) as first:
        port = urllib.parse.urlsplit(first.dashboard()).port
    with urllib.request.urlopen(mesh.dashboard(port)) as answer:
        assert answer.status == 200


def test_a_meshs_card_leads_to_the_page_and_its_history(page):
    with sk.Mesh(2) as mesh:
        card = mesh._repr_html_()
        assert card == mesh._repr_html_()  # from one server
        page.set_content(card)
        page.goto(page.get_by_role("link").get_attribute("href"))
        expect(page.locator("#memory .span")).to_contain_text("MiB at most, since", **PATIENCE)
        page.locator("#memory .history").hover()
        expect(page.locator("#worker")).to_contain_text(re.compile(r"At .*: idle\s+Memory: \d"))
    assert "href" not in mesh._repr_html_()


def test_idle_strangers_do_not_lock_the_page(mesh):
    link = urllib.parse.urlsplit(mesh.dashboard())
    fetch = urllib.request.build_opener(urllib.request.ProxyHandler({})).open
    with contextlib.ExitStack() as stack:
        for _ in range(40):
            stack.enter_context(socket.create_connection((link.hostname, link.port)))
            time.sleep(0.02)  # so that each is accepted, and none waits in the kernel's queue
        assert b'"workers"' in fetch(link._replace(path="/state").geturl()).read()
