"""The Grafana dashboard's queries, put to a Prometheus that scrapes a cluster as the manual says."""

import contextlib
import json
import math
import re
import shutil
import subprocess
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from string import Template
from typing import Any

from cluster import PATIENCE, ROOT, Cluster, eventually, free_ports
from readmes import block

DASHBOARD = json.loads((ROOT / "deploy/dashboard.json").read_text())
PROMETHEUS = "prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=data"


@contextlib.contextmanager
def prometheus(cluster: Cluster, folder: Path) -> Iterator[Callable[[str], Any]]:
    """Gives a function that runs a query."""
    config = block("yaml", (ROOT / "docs/operations.md").read_text()).replace("15s", "1s")
    targets = [node["http"] for node in cluster.nodes.values()]
    (folder / "prometheus.yml").write_text(re.sub(r"targets: .*", f"targets: {targets}", config))
    shutil.copy(ROOT / "deploy/alerts.yml", folder)
    shutil.copytree(cluster.certify("read-only prometheus --prefix none/"), folder / "prometheus")

    def query(text: str) -> Any:
        command = ["promtool", "query", "instant", "--format=json", f"http://127.0.0.1:{port}", text]
        ended = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE)
        assert server.poll() is None
        assert ended.returncode == 0 or re.search("connection refused|503", ended.stderr), ended.stderr
        return json.loads(ended.stdout or "[]")

    with (
        free_ports() as port,
        subprocess.Popen([*PROMETHEUS, f"--web.listen-address=127.0.0.1:{port}"], cwd=folder) as server,
    ):
        try:
            yield query
        finally:
            server.kill()


def test_every_query_has_an_answer(secured: Cluster, tmp_path: Path) -> None:
    secured.tessera(f"backup start --to file://{secured.folder}/archive")
    secured.spawn("bench transfer --accounts 100 --rate 50 --seconds 600")
    with prometheus(secured, tmp_path) as query:
        eventually(lambda: len(query("tessera_node_info")) == 3)
        chosen = {"__rate_interval": "1m"}
        offered = {"job": {"tessera"}, "instance": {node["http"] for node in secured.nodes.values()}}
        for variable in DASHBOARD["templating"]["list"][1:]:
            ((series, label),) = re.findall(r"^label_values\((.*), (\w+)\)$", variable["query"])
            values = {sample["metric"][label] for sample in query(Template(series).substitute(chosen))}
            assert values == offered[variable["name"]]
            chosen[variable["name"]] = variable.get("allValue", values.pop())

        def numbers(text: str) -> list[float]:
            values = (float(sample["value"][1]) for sample in query(Template(text).substitute(chosen)))
            return list(filter(math.isfinite, values))

        panels = {
            panel["title"]: [partial(numbers, target["expr"]) for target in panel["targets"]]
            for panel in DASHBOARD["panels"]
            if panel["type"] != "row"
        }
        for title, queries in panels.items():
            print(title)
            for each in queries:
                eventually(each)

        def shown(title: str) -> list[float]:
            return panels[title][0]()

        eventually(lambda: sum(shown("Members")) == len(shown("Disk used")) == 3)
        eventually(lambda: sum(shown("Commits")) > 0 and shown("Nodes down") == [0])
        secured.kill("n3")
        eventually(lambda: shown("Nodes down") == [1])
