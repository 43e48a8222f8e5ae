"""The identity and the history of the cluster that a client uses."""

from __future__ import annotations

from . import _etcd_pb2 as pb
from ._context import Context
from ._write_session import WriteSessionPool


class Cluster:
    """What is valid in one cluster only."""

    def __init__(self, client_context: Context, cluster_id: int = 0) -> None:
        #: It ends if a restored cluster replaces this one, or if this one's history was rolled back.
        self.context = Context(client_context)
        #: It is 0 until a server has answered.
        self.id = cluster_id
        #: Each new connection presents it, so that a server with an older history refuses the client.
        self.highest_revision = 1
        #: It is None before a login, and empty while auth is disabled.
        self.token: str | None = None
        self.write_sessions = WriteSessionPool()

    def accept_id(self, cluster_id: int) -> bool:
        self.id = self.id or cluster_id
        return cluster_id in (0, self.id)

    def accept_header(self, cluster_id: int, revision: int) -> bool:
        """Record the revision of a response. Return False if the response is from another cluster."""
        if not self.accept_id(cluster_id):
            return False
        self.highest_revision = max(self.highest_revision, revision)
        return True

    def build_probe(self) -> pb.ProbeRequest:
        return pb.ProbeRequest(cluster_id=self.id, revision=self.highest_revision)

    def build_metadata(self) -> list[tuple[str, str]]:
        """Return what makes another cluster refuse a call. grpcio can reconnect before a link notices that."""
        return [("quorate-cluster-id", f"{self.id:x}")] if self.id else []

    def describe_mismatch(self, address: str, cluster_id: int) -> str:
        return f"{address} belongs to cluster {cluster_id:x}, expected cluster {self.id:x}"
