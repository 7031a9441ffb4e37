"""The guide's programs and the wallet examples print what the guide says that they print."""

import re
import sys

import pytest

from cluster import RELEASE, ROOT, Cluster, run

GUIDE = (ROOT / "docs/guide.md").read_text()
WALLETS = {
    "python": [sys.executable, str(ROOT / "clients/python/examples/wallet.py")],
    "rust": [str(RELEASE / "examples/wallet")],
}


def blocks(language: str) -> list[str]:
    return re.findall(rf"^```{language}\n(.*?)^```", GUIDE, re.MULTILINE | re.DOTALL)


def test_the_python_blocks_run_in_order(three: Cluster) -> None:
    program = "\n".join(blocks("python")).replace("127.0.0.1:7401", three.nodes["n1"]["addr"])
    promised = re.findall(r"print\(.*\)  # (.*)", program)
    assert run(sys.executable, "-", stdin=program).splitlines() == promised


@pytest.mark.parametrize("language", WALLETS)
def test_the_wallet_needs_only_its_own_keys(secured: Cluster, language: str) -> None:
    env = secured.env | {"TESSERA_CERTS": str(secured.certify("read-write wallet --prefix acct/"))}
    assert run(*WALLETS[language], env=env) == blocks("output")[0]
