"""Generates the messages from the repository's `proto/` at each build, so that they cannot drift."""

from importlib.metadata import version
from pathlib import Path
from typing import Any

from grpc_tools import protoc
from hatchling.builders.hooks.plugin.interface import BuildHookInterface

PROTOBUF = version("protobuf")


class Messages(BuildHookInterface):
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        contract, package = Path(self.root, "../../proto").resolve(), Path(self.root, "src/tessera/_wire")
        outputs = [f"--python_out={package}", f"--pyi_out={package}"]
        if protoc.main(["protoc", f"-I{contract}", *outputs, "tessera.proto", "admin.proto"]) != 0:
            raise RuntimeError(f"cannot compile {contract}; build from a whole checkout of Tessera")
        for stub in package.glob("*.pyi"):
            stub.write_text(f'# mypy: disable-error-code="type-arg, no-untyped-def"\n{stub.read_text()}')
        # Generated code refuses a runtime that is older than its compiler.
        build_data["dependencies"].append(f"protobuf>={PROTOBUF}")
