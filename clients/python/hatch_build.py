"""Generates the messages from the repository's `proto/` at each build, so that they cannot drift.

The modules that protoc writes refuse any protobuf that is older than itself. So it supplies only the descriptors and
the type stubs, and the classes are made from the descriptors on import, by protobuf's public interface.
"""

from pathlib import Path
from tempfile import NamedTemporaryFile
from typing import Any

from google.protobuf.descriptor_pb2 import FileDescriptorSet
from grpc_tools import protoc
from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class Messages(BuildHookInterface):
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        if Path(self.root, "PKG-INFO").exists():
            # This is a source archive, which has them already.
            return
        contract, package = Path(self.root, "../../proto").resolve(), Path(self.root, "src/tessera/_wire")
        with NamedTemporaryFile() as descriptors:
            outputs = [f"--descriptor_set_out={descriptors.name}", f"--pyi_out={package}"]
            if protoc.main(["protoc", f"-I{contract}", *outputs, "tessera.proto", "admin.proto"]) != 0:
                raise RuntimeError(f"cannot compile {contract}; build from a whole checkout of Tessera")
            files = FileDescriptorSet.FromString(descriptors.read()).file
        for file in files:
            module = (
                f"from . import definitions\n\nglobals().update(definitions({file.SerializeToString()!r}))\n"
            )
            (package / file.name.replace(".proto", "_pb2.py")).write_text(module)
        for stub in package.glob("*.pyi"):
            stub.write_text(f'# mypy: disable-error-code="type-arg, no-untyped-def"\n{stub.read_text()}')
