"""Generates the messages when the package is built, so that they are never older than the .proto files."""

from pathlib import Path

from grpc_tools import protoc
from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class GenerateMessages(BuildHookInterface):
    def initialize(self, version, build_data):
        root = Path(self.root)
        if (root / "PKG-INFO").exists():  # A source distribution has them already.
            return
        for proto in (root.parents[1] / "api/tideline.proto", root.parent / "proto/status.proto"):
            outputs = [f"--{kind}_out={root / 'src'}" for kind in ("python", "pyi")]
            if protoc.main(["protoc", f"-Itideline={proto.parent}", *outputs, f"tideline/{proto.name}"]):
                raise RuntimeError(f"protoc has failed on {proto}")
