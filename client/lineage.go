package client

import (
	"context"
	"fmt"
	"slices"
)

// ListClusterIDs returns the IDs of the clusters from which the client's cluster was restored, followed by its own.
func (c *Client) ListClusterIDs(ctx context.Context) (clusterIDs []uint64, err error) {
	err = c.connection.sendRequest(ctx, true, func(_ context.Context, l *link) error {
		server := l.identity.Load()
		if server.Header.ClusterID == 0 {
			return fmt.Errorf("%s has rejected the request for its cluster ID", l.address)
		}
		clusterIDs = slices.Concat(server.AncestorIDs, []uint64{server.Header.ClusterID})
		return nil
	})
	return clusterIDs, err
}
