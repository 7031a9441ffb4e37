"""The Debian package, installed by dpkg on minimal systems. No systemd runs there, so the test starts what the unit says."""

import contextlib
import re
import shutil
from pathlib import Path

from cluster import PATIENCE, ROOT, eventually, run
from roots import AUDIT, Site, assert_audited, give, inside, made

UNIT = "lib/systemd/system/tessera.service"


class Machine:
    def __init__(self, site: Site, name: str) -> None:
        self.site, self.name, self.host = site, name, f"{name}.internal"
        self.root, self.memory = site.disk / name, site.memory / name
        self.root.mkdir()
        (self.memory / "systemd/system").mkdir(parents=True)
        unused = [f"--exclude=./{path}/*" for path in ("dev", "usr/share/locale", "usr/share/man")]
        run("tar", "-xf", ROOT / "target/tools/debian.tar", "-C", self.root, *unused)
        (self.root / "bin/systemctl").write_text('#!/bin/sh\necho "$*" >>/run/asked\n')

    def _inside(self, user: int) -> list[str]:
        env = {
            "PATH": "/usr/sbin:/usr/bin:/sbin:/bin",
            "TESSERA_ADDR": "db1.internal,db2.internal,db3.internal",
        }
        return inside(self.root, {"/run": self.memory, "/etc/hosts": self.site.hosts}, user, env)

    def run(self, line: str) -> str:
        return run(*self._inside(0), "sh", "-ec", line)

    def dpkg(self, arguments: str) -> set[str]:
        """Returns what systemd was asked to do."""
        self.run(f": >/run/asked; dpkg {arguments}")
        asked = (self.memory / "asked").read_text().split()
        return {word for word in asked if not word.startswith(("-", "tessera"))}

    def install(self, package: Path) -> set[str]:
        shutil.copy(package, self.root / "tmp/tessera.deb")
        return self.dpkg("--install /tmp/tessera.deb")

    def configure(self) -> None:
        certs = self.root / "etc/tessera/certs"
        shutil.copytree(self.site.certify("node", self.name, "--host", self.host), certs, dirs_exist_ok=True)
        give(certs, int(self.run("id -u tessera")), 0)
        edits = f'/^name/s/db1/{self.name}/; /^advertise/s/db1/{self.name}/; /^zone/s/"a"/"{self.name}"/'
        edits += f"; /^listen/s/0.0.0.0/{self.site.address(self.host)}/"
        self.run(f"sed '{edits}' /usr/share/tessera/tessera.toml >/etc/tessera/tessera.toml")

    def start(self) -> None:
        unit = dict(re.findall(r"^(\w+)=(.*)", (self.root / UNIT).read_text(), re.MULTILINE))
        assert unit["RuntimeDirectoryPreserve"] == "yes"
        user = int(self.run(f"id -u {unit['User']}"))
        for folder in self.root / "var/lib" / unit["StateDirectory"], self.memory / unit["RuntimeDirectory"]:
            folder.mkdir(mode=0o700, exist_ok=True)
            give(folder, user, user)
        self._node = self.site.spawn([*self._inside(user), *unit["ExecStart"].split()])

    def stop(self) -> None:
        self._node.terminate()
        assert self._node.wait(PATIENCE) == 0

    def is_ready(self) -> bool:
        assert self._node.poll() is None
        return self.site.answers(self.host, "/readyz")


def next_release(package: Path, folder: Path) -> Path:
    run("dpkg-deb", "--raw-extract", package, folder / "next")
    run("sed", "-i", "/^Version:/s/$/.1/", folder / "next/DEBIAN/control")
    run("dpkg-deb", "--build", "--root-owner-group", "-Znone", folder / "next")
    return folder / "next.deb"


def test_the_package_passes_lintian() -> None:
    run("lintian", "--allow-root", "--fail-on=error,warning", made("tessera_*.deb"))


def test_a_cluster_is_installed_upgraded_and_removed() -> None:
    with contextlib.ExitStack() as stack:
        site, package = Site(stack), made("tessera_*.deb")
        machines = first, second, third = [Machine(site, f"db{number}") for number in (1, 2, 3)]
        for machine in machines:
            assert machine.install(package) == {"daemon-reload"}
            assert not list(machine.root.glob("etc/systemd/system/*/tessera.service"))
            machine.configure()
            machine.start()
        assert first.run(f"systemd-analyze verify /{UNIT} 2>&1") == ""
        shutil.copytree(site.certify("admin", "alice"), first.root / "root/alice")
        first.run("tessera init --certs /root/alice")
        assert_audited(first.run(f"tessera {AUDIT} --certs /root/alice"))
        first.run("tessera put greeting hello --certs /root/alice")
        for machine in machines:
            eventually(machine.is_ready)

        # Without their anchors, the other two would wait for this one after their restarts.
        third.stop()
        newer = next_release(package, site.disk)
        for machine in first, second:
            assert machine.install(newer) == {"daemon-reload"}
            assert len(list(machine.memory.glob("tessera/*/*"))) == 1
            machine.stop()
            machine.start()
            eventually(machine.is_ready)
        assert first.run("tessera get greeting --certs /root/alice").strip() == "hello"
        assert_audited(first.run(f"tessera {AUDIT} --certs /root/alice"))

        assert third.dpkg("--purge tessera") == {"stop", "daemon-reload"}
        assert not (third.root / "usr/bin/tessera").exists()
        assert (third.root / "var/lib/tessera/current").is_dir()
        third.install(newer)
        third.start()
        eventually(third.is_ready)
        first.run("tessera check --certs /root/alice")
