"""The cluster end to end on SeaweedFS and MinIO, two independent S3 servers. It needs `weed` and `minio` on PATH."""

import base64
import hashlib
import json
import random
import shutil
import signal
from collections.abc import Callable
from pathlib import Path

import boto3
import pytest
from botocore.config import Config
from botocore.exceptions import ClientError
from corrupting_proxy import CorruptingProxy
from secured_cluster import Client, Cluster, wait_until
from traffic import WRITER_COUNT, Traffic

ACCESS_KEY, SECRET_KEY = "test-access-key", "test-secret-key"


def start_seaweedfs(cluster: Cluster) -> None:
    identity = {"credentials": [{"accessKey": ACCESS_KEY, "secretKey": SECRET_KEY}], "actions": ["Admin"]}
    (cluster.directory / "s3.json").write_text(json.dumps({"identities": [{"name": "test", **identity}]}))
    # SeaweedFS names Unix sockets in /tmp after its ports, so servers on different addresses must not share one.
    # Each service also listens 10,000 above its port, which must be above the nodes' ports.
    port = random.randrange(12_000, 20_000, 4)

    def create_command(_: str, directory: Path) -> list[str]:
        directory.mkdir()
        command = [
            "weed",
            "server",
            "-s3",
            "-s3.config=s3.json",
            f"-dir={directory}",
            "-master.telemetry=false",
        ]
        command += [f"-ip={cluster.host}", f"-ip.bind={cluster.host}", "-master.volumeSizeLimitMB=64"]
        command += [
            "-s3.port.iceberg=0",
            f"-filer.localSocket={directory}/f",
            f"-s3.localSocket={directory}/s",
        ]
        services = ["s3", "master", "volume", "filer"]
        return command + [f"-{service}.port={port + offset}" for offset, service in enumerate(services)]

    cluster.spawn_process("seaweedfs", create_command)
    address = f"{cluster.host}:{port}"
    Client(address).wait_for_success("GET /status")
    create_bucket(cluster, address)


def start_minio(cluster: Cluster) -> None:
    cluster.variables = {"MINIO_ROOT_USER": ACCESS_KEY, "MINIO_ROOT_PASSWORD": SECRET_KEY}
    cluster.variables |= {"MINIO_UPDATE": "off", "MINIO_BROWSER": "off", "HOME": str(cluster.directory)}
    server = cluster.spawn_process(
        "minio", lambda address, path: ["minio", "server", "--address", address, path]
    )
    Client(server.address).wait_for_success("GET /minio/health/cluster")
    create_bucket(cluster, server.address)


def create_bucket(cluster: Cluster, address: str) -> None:
    endpoint = f"http://{address}"
    session = boto3.Session(ACCESS_KEY, SECRET_KEY, region_name="us-east-1")
    session.client("s3", endpoint_url=endpoint).create_bucket(Bucket="logs")
    cluster.store_url = "s3://logs/production"
    cluster.variables = {"AWS_ENDPOINT": endpoint, "AWS_ALLOW_HTTP": "true", "AWS_REGION": "us-east-1"}
    cluster.variables |= {"AWS_ACCESS_KEY_ID": ACCESS_KEY, "AWS_SECRET_ACCESS_KEY": SECRET_KEY}


@pytest.mark.skipif(not shutil.which("weed"), reason="SeaweedFS is not installed")
def test_cluster_survives_the_loss_of_every_node(tmp_path: Path) -> None:
    with Cluster(tmp_path) as cluster:
        start_seaweedfs(cluster)
        nodes = cluster.start_nodes("coordinator", "indexer", "indexer", "searcher")
        key = cluster.create_key(nodes[-1], "load-*")
        with Traffic(cluster, key) as traffic:
            traffic.wait_for_progress()
            assert cluster.stop_nodes([nodes[1]]) == [0]
            traffic.wait_for_progress()
        assert traffic.failures == []

        cluster.stop_nodes(nodes, signal.SIGKILL)
        nodes = cluster.start_nodes("coordinator", "indexer", "searcher")
        client = cluster.create_client(nodes[-1], key)
        client.wait_for_success("GET /load-*/_count")
        for number in range(WRITER_COUNT):
            traffic.check_index(client, number)
        assert cluster.stop_nodes([nodes[1]]) == [0]
        verification = cluster.verify_store()
        assert f" {sum(traffic.acknowledged_counts)} committed documents" in verification.stdout, verification
        assert verification.returncode == 0, verification
        assert not any(SECRET_KEY in node.log_path.read_text() for node in cluster.nodes[1:])


def check_multipart_upload(endpoint: str) -> None:
    """Dunlin uploads the parts of a split object as plain objects. This covers S3's own parts, with the same header."""
    config = Config(
        request_checksum_calculation="when_required",
        retries={"total_max_attempts": 1},
        s3={"payload_signing_enabled": False},
    )
    session = boto3.Session(ACCESS_KEY, SECRET_KEY, region_name="us-east-1")
    client, body = session.client("s3", endpoint_url=endpoint, config=config), bytes(8 << 20)
    upload_id = client.create_multipart_upload(Bucket="logs", Key="multipart")["UploadId"]
    content_md5 = base64.b64encode(hashlib.md5(body).digest()).decode()
    with pytest.raises(ClientError, match="BadDigest"):
        client.upload_part(
            Bucket="logs",
            Key="multipart",
            UploadId=upload_id,
            PartNumber=1,
            Body=body,
            ContentMD5=content_md5,
        )


@pytest.mark.parametrize(("program", "start_store"), [("weed", start_seaweedfs), ("minio", start_minio)])
def test_store_refuses_uploads_that_change_in_transit(
    program: str, start_store: Callable[[Cluster], None], tmp_path: Path
) -> None:
    if not shutil.which(program):
        pytest.skip(f"{program} is not installed")
    with Cluster(tmp_path) as cluster:
        start_store(cluster)
        with CorruptingProxy(cluster.variables["AWS_ENDPOINT"].removeprefix("http://")) as proxy:
            cluster.variables["AWS_ENDPOINT"] = proxy.url
            check_multipart_upload(proxy.url)
            nodes = cluster.start_nodes("coordinator", "indexer", "searcher")
            key = cluster.create_key(nodes[-1], "load-*")
            with Traffic(cluster, key) as traffic:
                traffic.wait_for_progress()
                wait_until(lambda: ("data-", 400) in proxy.outcomes, "a corrupted bundle is refused")
                traffic.wait_for_progress()
            assert traffic.failures == []

            cluster.stop_nodes(nodes, signal.SIGKILL)
            nodes = cluster.start_nodes("coordinator", "indexer", "searcher")
            client = cluster.create_client(nodes[-1], key)
            client.wait_for_success("GET /load-*/_count")
            for number in range(WRITER_COUNT):
                traffic.check_index(client, number)
            assert cluster.stop_nodes([nodes[1]]) == [0]
            verification = cluster.verify_store()
            assert verification.returncode == 0, verification
            outcomes = proxy.outcomes.copy()
            assert all(status >= 400 for _, status in outcomes), outcomes
            assert {(kind, 400) for kind in ["log-", "meta/shards/", "meta/coordinator"]} <= outcomes
