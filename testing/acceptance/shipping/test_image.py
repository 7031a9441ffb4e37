import contextlib
from functools import partial

from cluster import eventually, run
from image import Image
from roots import AUDIT, Site, assert_audited, give


def test_a_cluster_runs_from_the_images_files() -> None:
    with contextlib.ExitStack() as stack:
        site = Site(stack)
        image, names = Image(site), ["db1", "db2", "db3"]
        for name in names:
            data, anchors = site.disk / name, site.memory / name
            # A new volume begins as a copy of the image's folder.
            run("cp", "--archive", image.root / "var/lib/tessera", data)
            anchors.mkdir()
            certs = site.certify("node", name, "--host", name)
            for folder in anchors, certs:
                give(folder, 65532, 65532)
            mounts = {"/var/lib/tessera": data, "/run/tessera": anchors, "/certs": certs}
            env = {
                "TESSERA_NAME": name,
                "TESSERA_ADVERTISE": name,
                "TESSERA_LISTEN": site.address(name),
                "TESSERA_CERTS": "/certs",
                "TESSERA_ANCHORS": "/run/tessera",
            }
            site.spawn([*image.command(mounts, env), *image.default_arguments()])

        admin = site.certify("admin", "alice")
        give(admin, 65532, 65532)
        env = {"TESSERA_CERTS": "/certs", "TESSERA_ADDR": ",".join(names)}
        tessera = image.command({"/certs": admin}, env)
        run(*tessera, "init")
        assert_audited(run(*tessera, *AUDIT.split()))
        for name in names:
            eventually(partial(site.answers, name, "/readyz"))
        assert len(list(site.memory.glob("*/tessera-65532/*"))) == 3
        assert (image.root / "var/tmp").stat().st_mode & 0o777 == 0o777
