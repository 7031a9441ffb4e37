"""The Helm chart, installed by the commands of its manual."""

import contextlib
import json
import subprocess
from functools import partial

import pytest

from cluster import PATIENCE, ROOT, eventually, run
from image import Image
from kubernetes import Kubernetes, Pod
from readmes import block
from roots import AUDIT, Site, assert_audited, dist, give

CHART = ROOT / "deploy/helm"
NODES = ["tessera-a-0", "tessera-b-0", "tessera-c-0"]
SERVICE = "tessera.tessera.svc.cluster.local"
# These pods share one network.
OWN_ADDRESS = [{"name": "TESSERA_LISTEN", "valueFrom": {"fieldRef": {"fieldPath": "status.podIP"}}}]


def manual(heading: str) -> str:
    return block("sh", (ROOT / "docs/kubernetes.md").read_text().split(f"## {heading}\n")[1])


def test_the_chart_founds_a_cluster_that_grows_and_outlives_its_pods() -> None:
    with contextlib.ExitStack() as stack:
        site = Site(stack)
        kubernetes, image = Kubernetes(site), Image(site)
        start = partial(Pod, site, kubernetes, image)
        (site.disk / "dist").symlink_to(dist())
        values = f"{(CHART / 'example.yaml').read_text()}env: {json.dumps(OWN_ADDRESS)}\n"
        (site.disk / "values.yaml").write_text(values)
        kubernetes.shell(manual("Certificates") + manual("Install"))

        pods = [start(name) for name in NODES]
        (job,) = eventually(lambda: kubernetes.selected({"job-name": "tessera-init"}))
        assert start(job).process.wait(PATIENCE) == 0
        for pod in pods:
            eventually(pod.passes_probes)
        check_policies(kubernetes)

        admin = site.certify("admin", "alice")
        give(admin, 65532, 65532)
        site.publish(SERVICE, site.address(pods[0].host))
        tessera = image.command({"/certs": admin}, {"TESSERA_CERTS": "/certs", "TESSERA_ADDR": SERVICE})
        assert_audited(run(*tessera, *AUDIT.split()))

        # Without its anchor, the pod that is replaced would wait for the one that is down.
        pods[2].stop()
        kubernetes.shell("helm upgrade tessera dist/*.tgz --values values.yaml --set 'args={--small}'")
        kubernetes.shell("kubectl wait --for 'jsonpath={.status.observedGeneration}=2' statefulset/tessera-a")
        pods[0].stop()
        kubernetes.shell(f"kubectl delete pod {NODES[0]}")
        replaced = start(NODES[0])
        assert "--small" in replaced.container["args"]
        eventually(replaced.passes_probes)
        assert_audited(run(*tessera, *AUDIT.split()))
        eventually(start(NODES[2]).passes_probes)

        (site.disk / "values.yaml").write_text(values.replace("nodes: 1", "nodes: 2", 1))
        kubernetes.shell(manual("Certificates") + manual("Add a node"))
        eventually(start("tessera-a-1").passes_probes)
        assert not kubernetes.get("jobs")

        def zones() -> dict[str, str]:
            nodes = json.loads(run(*tessera, "status", "--json"))["nodes"]
            return {node["name"]: node["zone"] for node in nodes}

        eventually(lambda: "tessera-a-1" in zones())
        assert zones() == {name: f"eu-west-1{name.split('-')[1]}" for name in [*NODES, "tessera-a-1"]}


def check_policies(kubernetes: Kubernetes) -> None:
    """What only a whole Kubernetes would act on."""
    services, budget = kubernetes.get("services"), kubernetes.get("poddisruptionbudgets")["tessera"]["spec"]
    for labels in (
        *(service["spec"]["selector"] for service in services.values()),
        budget["selector"]["matchLabels"],
        kubernetes.get("networkpolicies")["tessera"]["spec"]["podSelector"]["matchLabels"],
    ):
        assert kubernetes.selected(labels) == set(NODES)
    assert services["tessera-nodes"]["spec"]["publishNotReadyAddresses"]
    assert budget["maxUnavailable"] == 1
    for group in kubernetes.get("statefulsets").values():
        assert group["spec"]["updateStrategy"]["type"] == "OnDelete"
        pod = group["spec"]["template"]["spec"]
        assert f"--zone={pod['nodeSelector']['topology.kubernetes.io/zone']}" in pod["containers"][0]["args"]
        assert "cpu" not in pod["containers"][0]["resources"]["limits"]


def test_a_region_goes_before_the_zone_but_picks_no_machines() -> None:
    sets = run("helm", "template", CHART, f"--values={CHART}/example.yaml", "--set=sets.a.region=eu")
    assert '"--zone=eu/eu-west-1a"' in sets and '"--zone=eu-west-1b"' in sets
    assert '"topology.kubernetes.io/zone":"eu-west-1a"' in sets


def test_the_job_has_what_a_restore_needs() -> None:
    values: dict[str, list[object]] = {
        "env": [{"name": "AWS_REGION", "value": "here"}],
        "volumes": [{"name": "archive", "nfs": {"path": "/", "server": "nas"}}],
        "volumeMounts": [{"mountPath": "/archive", "name": "archive"}],
    }
    texts = {key: json.dumps(value, separators=(",", ":")) for key, (value,) in values.items()}
    flags = [f"--set-json={key}=[{text}]" for key, text in texts.items()]
    job = run(
        "helm", "template", CHART, f"--values={CHART}/example.yaml", "-s", "templates/init.yaml", *flags
    )
    assert all(text in job for text in [*texts.values(), "mountPath: /var/tmp"])


@pytest.mark.parametrize(
    ("value", "complaint"),
    [
        ("sets.c.nodes=0", "at least three nodes"),
        ("sets.c.zone=", "zone"),
        ("storage.className=", "className"),
        ("replicas=5", "replicas"),
        (f"sets.{'d' * 50}.zone=d,sets.{'d' * 50}.nodes=1", "over 52 characters"),
    ],
)
def test_bad_values_are_refused(value: str, complaint: str) -> None:
    command = ["helm", "template", str(CHART), f"--values={CHART}/example.yaml", f"--set={value}"]
    ended = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE)
    assert ended.returncode and complaint in ended.stderr
