"""The image's files, run by its own settings but with no container runtime."""

import json
from collections.abc import Sequence
from pathlib import Path

from cluster import run
from roots import Site, inside, made


class Image:
    def __init__(self, site: Site) -> None:
        self._site, self.root, parts = site, site.disk / "image", site.disk / "image-parts"
        self.root.mkdir()
        parts.mkdir()
        run("tar", "-xf", made("tessera-image-*"), "-C", parts)
        (manifest,) = json.loads((parts / "manifest.json").read_text())
        for layer in manifest["Layers"]:
            run("tar", "-xf", parts / layer, "--numeric-owner", "-C", self.root)
        self.tag: str = manifest["RepoTags"][0].split(":")[1]
        self._config = json.loads((parts / manifest["Config"]).read_text())["config"]

    def command(
        self, mounts: dict[str, Path], env: dict[str, str], user: int | None = None, entry: Sequence[str] = ()
    ) -> list[str]:
        user = int(self._config["User"].split(":")[0]) if user is None else user
        env = dict(variable.split("=", 1) for variable in self._config["Env"]) | env
        mounts = {"/etc/hosts": self._site.hosts, **mounts}
        return [*inside(self.root, mounts, user, env), *(entry or self._config["Entrypoint"])]

    def default_arguments(self) -> list[str]:
        return list(self._config["Cmd"])
