"""The messages of `proto/`, generated when the package is built."""

from google.protobuf.descriptor_pool import DescriptorPool
from google.protobuf.internal.enum_type_wrapper import EnumTypeWrapper
from google.protobuf.message_factory import GetMessageClass


def definitions(descriptor: bytes) -> dict[str, object]:
    """The message classes and enums of one file. Its own pool keeps it apart from an application's messages."""
    file = DescriptorPool().AddSerializedFile(descriptor)
    values = {value.name: value.number for enum in file.enum_types_by_name.values() for value in enum.values}
    enums = {name: EnumTypeWrapper(enum) for name, enum in file.enum_types_by_name.items()}
    messages = {name: GetMessageClass(message) for name, message in file.message_types_by_name.items()}
    return {**values, **enums, **messages}
