from collections.abc import Iterator

import pytest
from servers import Server, start_dunlin, start_opensearch
from simulation_cases import STORED_PIPELINES


@pytest.fixture(scope="session")
def servers(tmp_path_factory: pytest.TempPathFactory) -> Iterator[list[Server]]:
    with (
        start_dunlin(tmp_path_factory.mktemp("dunlin")) as dunlin,
        start_opensearch() as opensearch,
    ):
        for name, pipeline in STORED_PIPELINES.items():
            for server in [dunlin, opensearch]:
                server.fetch_json("PUT", f"/_ingest/pipeline/{name}", pipeline)
        yield [dunlin, opensearch]
