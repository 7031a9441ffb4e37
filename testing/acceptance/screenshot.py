"""Takes docs/console.png: under load, one node has joined, and another has died and is being drained."""

import shutil

from playwright.sync_api import sync_playwright

from cluster import ROOT, started

with started("--nodes 8 --ranges 74") as cluster, sync_playwright() as playwright:
    browser = playwright.chromium.launch(executable_path=shutil.which("chromium"))
    page = browser.new_page(viewport={"width": 1440, "height": 900}, device_scale_factor=1.5)
    cluster.spawn("bench transfer --accounts 20000 --rate 3000 --seconds 300")
    page.wait_for_timeout(5000)
    page.goto(cluster.url("n1"))
    page.wait_for_timeout(18_000)
    cluster.tessera("node add")
    page.wait_for_timeout(18_000)
    cluster.kill("n5")
    page.wait_for_timeout(16_000)
    # At the usual rate, moves of such small ranges would be over between two pictures.
    cluster.tessera("settings --copy-rate 300KiB")
    cluster.spawn("node drain n5")
    page.wait_for_timeout(4000)
    page.wait_for_selector("#moves [aria-current]")
    page.screenshot(path=ROOT / "docs/console.png", full_page=True)
