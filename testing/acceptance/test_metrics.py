"""The metrics and health checks of real nodes, and the alert rules that read them."""

import re
from pathlib import Path

from cluster import ROOT, Cluster, eventually, run
from tessera import Client, Transaction

RULES = ROOT / "deploy/alerts.yml"
TROUBLESHOOTING = (ROOT / "docs/troubleshooting.md").read_text()
ALERTS = re.findall(r"alert: (\w+)", RULES.read_text())


def test_the_rules_pass_promtool() -> None:
    run("promtool", "check", "rules", "--lint-fatal", RULES)
    run("promtool", "test", "rules", RULES.with_suffix(".test.yml"))


def test_every_alert_is_tested_and_explained() -> None:
    assert set(re.findall(r"- alertname: (\w+)", RULES.with_suffix(".test.yml").read_text())) == set(ALERTS)
    assert re.findall(r"^\| (Tessera\w+)", TROUBLESHOOTING, re.MULTILINE) == ALERTS
    severities = re.findall(r"alert: (\w+).*?severity: (\w+)", RULES.read_text(), re.DOTALL)
    pages = [alert for alert, severity in severities if severity == "page"]
    assert re.findall(r"(Tessera\w+) \(page\)", TROUBLESHOOTING) == pages


def test_a_node_has_every_metric_that_the_rules_and_the_document_name(secured: Cluster) -> None:
    _, text = secured.get("n1", "/metrics", secured.admin)
    run("promtool", "check", "metrics", stdin=text)
    for name in re.findall(r"tessera_\w+", RULES.read_text() + TROUBLESHOOTING):
        assert re.search(rf"\b{name}\b", text), name


def test_answers_are_counted_by_kind_and_timed(three: Cluster) -> None:
    with Client(three.addresses, slow=60) as client:
        for _ in range(5):
            client.transact(Transaction().if_at_most("count", 2).add("count", 1))

    def total(series: str) -> float:
        return sum(three.metrics(name)[series] for name in three.nodes)

    assert total('tessera_answers_total{kind="committed"}') == 3
    assert total('tessera_answers_total{kind="guard_failed"}') == 2
    assert total('tessera_request_duration_seconds_bucket{le="+Inf"}') == 5
    assert total("tessera_request_duration_seconds_sum") > 0


def test_an_outage_shows_in_the_metrics_but_fails_no_health_check(three: Cluster) -> None:
    three.kill("n3")
    three.spawn("bench transfer --accounts 100 --rate 50 --seconds 120")
    eventually(lambda: three.metrics("n1")["tessera_ranges_degraded"] > 0)
    assert 'tessera_peer_quiet_seconds{peer="n3"}' in three.metrics("n1")
    with three.frozen("n2"):
        eventually(lambda: three.metrics("n1")["tessera_ranges_unavailable"] > 0)
        assert [three.get("n1", path)[0] for path in ("/livez", "/readyz")] == [200, 200]


def test_each_page_needs_its_certificate(secured: Cluster) -> None:
    def codes(certs: Path | None) -> list[int]:
        paths = "/livez", "/readyz", "/metrics", "/", "/picture.json"
        return [secured.get("n1", path, certs)[0] for path in paths]

    assert codes(None) == [200, 200, 401, 401, 401]
    assert codes(secured.certify("read-only prometheus --prefix none/")) == [200, 200, 200, 403, 403]
    assert codes(secured.admin) == [200] * 5


def test_a_node_gathers_only_while_it_is_watched(three: Cluster) -> None:
    def gathers() -> bool:
        return "console" in run("ps", "-L", "-o", "comm=", "-p", str(three.nodes["n1"]["pid"])).split()

    three.metrics("n1")
    assert not gathers()
    three.get("n1", "/picture.json")
    assert gathers()
    eventually(lambda: not gathers())
    assert three.get("n1", "/picture.json")[0] == 200
