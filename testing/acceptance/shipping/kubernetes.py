"""A real API server and its controllers on loopback. There is no kubelet, so `Pod` runs containers as processes."""

import json
import os
import re
import shutil
from base64 import b64decode
from pathlib import Path
from typing import Any

from cluster import PATIENCE, RELEASE, eventually, free_ports, run
from image import Image
from roots import Site


class Kubernetes:
    def __init__(self, site: Site) -> None:
        self._site = site
        port, home = site.stack.enter_context(free_ports()), site.disk / "kubernetes"
        self._env = {
            "PATH": f"{RELEASE}:{os.environ['PATH']}",
            "HOME": str(home),
            "KUBECONFIG": f"{home}/config",
        }
        certs = site.certify("node", "kubernetes", "--host", "127.0.0.1")
        etcd, peers = f"http://127.0.0.1:{port + 1}", f"http://127.0.0.1:{port + 2}"
        self.shell(f"""
            kubectl config set-cluster test --server=https://127.0.0.1:{port} --certificate-authority={certs}/ca.crt
            kubectl config set-credentials test --client-certificate={certs}/tls.crt --client-key={certs}/tls.key
            kubectl config set-context test --cluster=test --user=test
            kubectl config use-context test
        """)
        self._spawn(f"""
            etcd --data-dir={site.memory}/etcd --listen-client-urls={etcd} --advertise-client-urls={etcd}
            --listen-peer-urls={peers} --initial-advertise-peer-urls={peers} --initial-cluster=default={peers}
            --logger=zap --log-level=error
        """)
        self._spawn(f"""
            kube-apiserver --etcd-servers={etcd} --bind-address=127.0.0.1 --secure-port={port}
            --advertise-address=127.0.0.1 --endpoint-reconciler-type=none --service-cluster-ip-range=10.0.0.0/24
            --tls-cert-file={certs}/tls.crt --tls-private-key-file={certs}/tls.key --client-ca-file={certs}/ca.crt
            --service-account-key-file={certs}/tls.crt --service-account-signing-key-file={certs}/tls.key
            --service-account-issuer=https://127.0.0.1:{port}
        """)
        eventually(lambda: self.shell("kubectl get --raw /readyz || true") == "ok")
        self._spawn(f"""
            kube-controller-manager --kubeconfig={home}/config --secure-port=0 --leader-elect=false
            --controllers=statefulset,job,serviceaccount,disruption
        """)

    def _spawn(self, line: str) -> None:
        self._site.spawn(line.split())

    def shell(self, script: str) -> str:
        return run("bash", "-euc", f'cd "$0"\n{script}', self._site.disk, env=self._env)

    def get(self, query: str) -> dict[str, Any]:
        """Objects by their names."""
        found = json.loads(self.shell(f"kubectl get {query} --output json"))
        return {item["metadata"]["name"]: item for item in found["items"]}

    def selected(self, labels: dict[str, str]) -> set[str]:
        return set(self.get("pods --selector " + ",".join(map("=".join, labels.items()))))


class Pod:
    """A pod that the controllers have made, on a machine of its own, to which its successors return."""

    def __init__(self, site: Site, kubernetes: Kubernetes, image: Image, name: str) -> None:
        self._site, self._kubernetes, self._image, self.name = site, kubernetes, image, name
        pod = eventually(lambda: kubernetes.get("pods").get(name))
        self._spec = pod["spec"]
        self.host = f"{name}.{self._spec.get('subdomain')}.{pod['metadata']['namespace']}.svc.cluster.local"
        self._fields = {"metadata.name": name, "status.podIP": site.address(self.host)}
        self._volumes = {volume["name"]: self._volume(volume) for volume in self._spec["volumes"]}
        # Only root can give a folder away, and a mapped user has no need of that.
        if not os.geteuid():
            for container in self._spec.get("initContainers", []):
                run(*self._command(container))
        (self.container,) = self._spec["containers"]
        self.process = site.spawn(self._command(self.container))

    def _volume(self, volume: Any) -> Path:
        if "hostPath" in volume:
            folder = self._site.memory / self.name / Path(volume["hostPath"]["path"]).relative_to("/run")
            folder.mkdir(parents=True, exist_ok=True)
            return folder
        if "projected" in volume:
            folder = self._site.disk / f"{volume['name']}-{self.name}"
            shutil.rmtree(folder, ignore_errors=True)
            self._project(volume["projected"], folder)
        elif "emptyDir" in volume:
            folder = self._site.disk / f"{volume['name']}-{self.name}"
            shutil.rmtree(folder, ignore_errors=True)
            run("mkdir", "--mode=777", folder)
        else:
            folder = self._site.disk / str(volume["persistentVolumeClaim"]["claimName"])
            (folder / "lost+found").mkdir(parents=True, exist_ok=True)
            run("chmod", "--recursive", "g+rwX", folder)
        if not os.geteuid():
            run("chgrp", "--recursive", str(self._spec["securityContext"]["fsGroup"]), folder)
        return folder

    def _project(self, projected: Any, folder: Path) -> None:
        secrets = self._kubernetes.get("secrets")
        for source in projected["sources"]:
            data = secrets[source["secret"]["name"]]["data"]
            for item in source["secret"].get("items", [{"key": key, "path": key} for key in data]):
                file = folder / item["path"]
                file.parent.mkdir(parents=True, exist_ok=True)
                file.write_bytes(b64decode(data[item["key"]]))
                file.chmod(projected["defaultMode"])

    def _command(self, container: Any) -> list[str]:
        assert container["image"].endswith(f":{self._image.tag}")
        env: dict[str, str] = {}

        def expand(text: str) -> str:
            return re.sub(r"\$\((\w+)\)", lambda found: env[found[1]], text)

        for variable in container.get("env", []):
            if "valueFrom" in variable:
                env[variable["name"]] = self._fields[variable["valueFrom"]["fieldRef"]["fieldPath"]]
            else:
                env[variable["name"]] = expand(variable["value"])
        mounts = {mount["mountPath"]: self._volumes[mount["name"]] for mount in container["volumeMounts"]}
        user = (self._spec["securityContext"] | container["securityContext"])["runAsUser"]
        command = self._image.command(mounts, env, user, container.get("command", ()))
        return [*command, *map(expand, container.get("args", []))]

    def passes_probes(self) -> bool:
        assert self.process.poll() is None
        ports = {port["name"]: port["containerPort"] for port in self.container["ports"]}
        probes = [self.container[kind]["httpGet"] for kind in ("livenessProbe", "readinessProbe")]
        assert {probe["scheme"] for probe in probes} == {"HTTPS"}
        return all(self._site.answers(self.host, probe["path"], ports[probe["port"]]) for probe in probes)

    def stop(self) -> None:
        self.process.terminate()
        assert self.process.wait(PATIENCE) == 0
