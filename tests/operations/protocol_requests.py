"""Builds protobuf requests for Loki push and OTLP, and opens gRPC channels."""

import json
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field

import cramjam
import grpc
from opentelemetry.proto.collector.logs.v1.logs_service_pb2 import ExportLogsServiceRequest
from opentelemetry.proto.common.v1.common_pb2 import AnyValue, KeyValue
from secured_cluster import Cluster, Node

EXPORT_METHOD = "/opentelemetry.proto.collector.logs.v1.LogsService/Export"
JSON_HEADERS = {"Content-Type": "application/json"}


@dataclass
class Entry:
    line: str
    metadata: Mapping[str, str] = field(default_factory=dict)
    nanoseconds: int = 1_767_323_045_000_000_006


def encode_varint(number: int) -> bytes:
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + encode_varint(number >> 7)


def encode_field(tag: int, value: int | str | bytes) -> bytes:
    if isinstance(value, int):
        return bytes([tag << 3]) + encode_varint(value)
    content = value.encode() if isinstance(value, str) else value
    return bytes([tag << 3 | 2]) + encode_varint(len(content)) + content


def encode_loki_protobuf(labels: Mapping[str, str], entries: Sequence[Entry]) -> bytes:
    label_text = ", ".join(f"{name}={json.dumps(value)}" for name, value in labels.items())
    fields = [encode_field(1, f"{{{label_text}}}")]
    for entry in entries:
        seconds, nanoseconds = divmod(entry.nanoseconds, 10**9)
        message = encode_field(1, encode_field(1, seconds) + encode_field(2, nanoseconds))
        message += encode_field(2, entry.line)
        for name, value in entry.metadata.items():
            message += encode_field(3, encode_field(1, name) + encode_field(2, value))
        fields.append(encode_field(2, message))
    return bytes(cramjam.snappy.compress_raw(encode_field(1, b"".join(fields))))


def encode_loki_json(labels: Mapping[str, str], entries: Sequence[Entry]) -> bytes:
    values = [[str(entry.nanoseconds), entry.line, entry.metadata] for entry in entries]
    return json.dumps({"streams": [{"stream": labels, "values": values}]}, separators=(",", ":")).encode()


def encode_otlp_export(labels: Mapping[str, str], entries: Sequence[Entry]) -> bytes:
    def list_attributes(values: Mapping[str, str]) -> list[KeyValue]:
        return [KeyValue(key=key, value=AnyValue(string_value=value)) for key, value in values.items()]

    request = ExportLogsServiceRequest()
    resource_logs = request.resource_logs.add()
    resource_logs.resource.attributes.extend(list_attributes(labels))
    records = resource_logs.scope_logs.add().log_records
    for entry in entries:
        body, attributes = AnyValue(string_value=entry.line), list_attributes(entry.metadata)
        records.add(time_unix_nano=entry.nanoseconds, body=body, attributes=attributes)
    return request.SerializeToString()


def open_channel(cluster: Cluster, node: Node, authority: str = "") -> grpc.Channel:
    """The channel has a connection of its own."""
    options = [
        ("grpc.enable_http_proxy", 0),
        ("grpc.use_local_subchannel_pool", 1),
        ("grpc.default_authority", authority or node.address),
    ]
    if not (cluster.is_secured and cluster.has_certificate):
        return grpc.insecure_channel(node.address, options)
    credentials = grpc.ssl_channel_credentials((cluster.directory / "certificate.pem").read_bytes())
    return grpc.secure_channel(node.address, credentials, options)
