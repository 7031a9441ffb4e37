"""The console in a real browser. Screenshots are left in target/screenshots, to be looked at."""

import json
import math
import random
import re
import shutil
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest
from playwright.sync_api import Browser, BrowserContext, Page, expect, sync_playwright

from cluster import PATIENCE, ROOT, Cluster, eventually
from tessera import Client, Scan

expect.set_options(timeout=PATIENCE * 1000)


@pytest.fixture(scope="module")
def browser() -> Iterator[Browser]:
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=shutil.which("chromium"))


@pytest.fixture
def page(browser: Browser) -> Iterator[Page]:
    """Fails its test on an error in a script, or on a request to anywhere but the node."""
    problems: list[object] = []
    with browser.new_context(viewport={"width": 1440, "height": 900}) as context:
        page = context.new_page()
        page.on("pageerror", lambda error: problems.append(error))
        page.on("console", lambda line: problems.append(line.text) if "Policy" in line.text else None)
        page.on("request", lambda it: None if "://127.0.0.1:" in it.url else problems.append(it.url))
        yield page
    assert not problems


def photograph(page: Page, name: str) -> None:
    page.screenshot(path=ROOT / f"target/screenshots/{name}.png", full_page=True)


def test_load_a_move_and_a_failure_show(page: Page, five: Cluster) -> None:
    page.goto(five.url("n1"))
    expect(page.locator("#verdict")).to_have_text("Every node and range is healthy")
    expect(page.locator(".zone")).to_have_count(3)
    expect(page.locator(".node.serving")).to_have_count(5)
    expect(page.get_by_label("13 ranges by load")).to_be_visible()

    five.spawn("bench transfer --accounts 2000 --rate 200 --seconds 120")
    eventually(lambda: five.metrics("n1")['tessera_answers_total{kind="committed"}'] > 100)
    expect(page.locator("#throughput .curve.answered")).to_be_attached()
    expect(page.locator("#latency .curve.p99_ms").first).to_be_attached()

    moved = five.ranges()[0]
    leaver, newcomer = moved["replicas"][0], max(five.nodes.keys() - moved["replicas"])
    with five.frozen(newcomer):
        five.spawn(f"range move {moved['id']} --from {leaver} --to {newcomer}")
        expect(page.locator("#moves")).to_contain_text(f"{leaver} → {newcomer}")
        expect(page.locator("#moves [aria-current]")).to_contain_text("copying")
        expect(page.locator("#verdict")).to_contain_text(f"{newcomer} is silent")
        expect(page.locator("#events .silent", has_text=newcomer).first).to_be_visible()
        expect(page.locator("#latency .mark.silent").first).to_be_attached()
        photograph(page, "moving")
    expect(page.locator("#events .back", has_text=newcomer).first).to_be_visible()
    expect(page.locator("#moves")).to_have_text("Every range is at rest")
    expect(page.locator("#throughput .epoch").first).to_be_attached()

    page.locator("#mosaic").hover(position={"x": 10, "y": 10})
    expect(page.locator("#tip")).to_contain_text(f"Range {moved['id']}")
    expect(page.locator(".node.chosen")).to_have_count(3)

    five.kill("n1")
    expect(page.locator("#verdict")).to_contain_text("This node does not answer")


def test_a_key_is_shown_as_text(page: Page, three: Cluster) -> None:
    three.tessera("range split <img/src=x>")
    page.goto(three.url("n1"))
    expect(page.get_by_label("6 ranges by load")).to_be_visible()
    page.locator("#mosaic").hover(position={"x": 220, "y": 10})
    expect(page.locator("#tip")).to_contain_text("from <img/src=x>")


def showing(browser: Browser, url: str, certs: Path) -> BrowserContext:
    return browser.new_context(
        ignore_https_errors=True,
        client_certificates=[{"origin": url, "certPath": certs / "tls.crt", "keyPath": certs / "tls.key"}],
    )


def test_an_admin_sees_the_whole_of_a_cluster_with_tls(browser: Browser, secured: Cluster) -> None:
    assert secured.admin
    with showing(browser, url := secured.url("n2"), secured.admin) as context:
        page = context.new_page()
        page.goto(url)
        expect(page.locator(".node.serving")).to_have_count(3)


def test_top_shows_callers_to_a_watcher_and_keys_only_to_an_admin(browser: Browser, secured: Cluster) -> None:
    assert secured.admin
    url, oncall, stop = secured.url("n1"), secured.certify("watch oncall"), threading.Event()
    wallet = secured.certify("read-write wallet --prefix=")
    secured.spawn(f"bench transfer --accounts 2000 --skew merchant --rate 300 --seconds 120 --certs {wallet}")

    def report() -> None:
        certs = secured.certify("read-only reports --prefix=")
        with Client(secured.addresses, certs=certs, timeout=PATIENCE) as client:
            while not stop.wait(0.2):
                list(client.scan(Scan.prefix("acct/")))
                list(client.scan(Scan.prefix("<img/src=x>")))

    with ThreadPoolExecutor() as pool, showing(browser, url, secured.admin) as context:
        pool.submit(report)
        try:
            page = context.new_page()
            page.goto(url)
            page.get_by_role("link", name="Top").click()
            expect(page.locator("#top-callers tr").nth(1)).to_contain_text("reports")
            expect(page.locator("#top-keys tr").nth(1)).to_contain_text(re.compile("acct/.*wallet"))
            expect(page.locator("#top-spans tr").nth(1)).to_contain_text(re.compile("to acct0.*reports"))
            expect(page.locator("#top-spans")).to_contain_text("<img/src=x> to")
            with secured.frozen("n3"):
                expect(page.locator("#top-source")).to_contain_text("No figures from n3.")
                photograph(page, "top")
            page.get_by_role("link", name="Cluster").click()
            expect(page.locator(".node.serving")).to_have_count(3)

            with showing(browser, url, oncall) as watching:
                page = watching.new_page()
                page.goto(f"{url}/#top")
                expect(page.locator("#top-callers")).to_contain_text("reports")
                expect(page.locator("#top-keys")).to_have_text("Your certificate may not see keys")
            assert "acct/" not in secured.get("n1", "/top.json", oncall)[1]
            assert [secured.get("n1", "/top.json", certs)[0] for certs in (None, wallet)] == [401, 403]
            assert not [series for series in secured.metrics("n1") if re.search("acct/|reports", series)]
        finally:
            stop.set()


def test_a_thousand_nodes_fit_on_one_screen(page: Page, three: Cluster) -> None:
    picture = json.dumps(large_picture())
    page.route("**/picture.json", lambda route: route.fulfill(body=picture))
    page.goto(three.url("n1"))
    expect(page.locator(".node")).to_have_count(1000)
    expect(page.locator("#verdict")).to_contain_text("14 nodes down")
    expect(page.locator("#move-count")).to_have_text("the oldest 50 of 60")
    photograph(page, "large")
    assert page.evaluate("document.documentElement.scrollHeight") <= 1080

    page.get_by_label("Find a node").fill("n777")
    expect(page.locator(".node.chosen")).to_have_attribute("aria-label", re.compile("^n777,"))
    page.set_viewport_size({"width": 390, "height": 800})
    photograph(page, "narrow")
    assert page.evaluate("document.documentElement.scrollWidth") == 390


def large_picture() -> dict[str, Any]:
    """1,000 nodes and 3,000 ranges, in which a rack has just failed."""
    dice, rack, now = random.Random(1), range(600, 642, 3), 1_800_000_000_000
    nodes = [
        {"name": f"n{node + 1}", "zone": f"z{node % 3 + 1}", "state": "silent" if node in rack else "serving"}
        | {"answered": dice.expovariate(1 / 150), "p99_ms": 9, "cores": 0.1, "resident_bytes": 1 << 26}
        for node in range(1000)
    ]
    holders = [[3 * dice.randrange(333) + zone for zone in range(3)] for _ in range(3000)]
    ranges = [
        {"id": id, "start": f"acct/{id:04}", "holders": holders[id], "load": 20 * dice.paretovariate(2)}
        | {
            "health": "degraded" if holders[id][0] in rack else "whole",
            "step": "joint" if id % 50 == 7 else None,
        }
        for id in range(3000)
    ]
    moves = [
        {"range": 50 * move + 7, "step": "joint", "from": "n601", "to": f"n{move + 1}", "reason": "node-down"}
        | {"turned_back": False, "copy": None, "waits_for": ["n601 to finish the closing generation"]}
        for move in range(50)
    ]
    points = [
        {"at_ms": now + 4000 * step, "epoch": max(280, step), "answered": 150_000 + 4000 * math.sin(step / 9)}
        | {
            "failed": 0,
            "p50_ms": 3 + dice.random(),
            "p99_ms": 12 + 3 * dice.random(),
            "fast_path_share": 0.97,
        }
        for step in range(300)
    ]
    events = [{"at_ms": now + 4000 * 270, "change": "silent", "nodes": 14, "names": ["n601", "n604", "n607"]}]
    lists = {"nodes": nodes, "ranges": ranges, "moves": moves, "points": points, "events": events}
    return {"host": "n1", "epoch": 299, "period_ms": 4000, **lists}
