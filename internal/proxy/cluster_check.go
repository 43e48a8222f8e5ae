package proxy

import (
	"cmp"

	"quorate/internal/kv/outcome"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/rpc"
)

// The server checks the cluster that a call names when the call arrives. That passes while the proxy has no cluster, and
// is outdated once it has moved to a restored one. Batches and the feed carry no metadata, so their calls check again.

// checkCluster returns the refusal of a call that names another cluster than clusterID. 0 selects the proxy's cluster.
func (s *upstreamState) checkCluster(info rpc.CallInfo, clusterID uint64) error {
	expectedID := info.GetMetadata(outcome.ClusterIDMetadataKey)
	if expectedID == "" {
		return nil
	}
	current := s.history.current.Load()
	if current == nil {
		return nil
	}
	clusterID = cmp.Or(clusterID, current.clusterID)
	if clusterID == current.clusterID && expectedID == current.formattedID {
		return nil
	}
	return outcome.CheckClusterID(expectedID, clusterID)
}

// checkResponseCluster returns the refusal that replaces response. The session checks a write before it sends it.
func (c *forwardedCall) checkResponseCluster(response *batchrpc.Response) error {
	switch {
	case c.isWrite:
		return nil
	case response.Form > batchrpc.FormKeyValue:
		// Such a response has no header of its own.
		return c.CheckCluster(0)
	}
	return c.CheckCluster(response.Header.ClusterID)
}

// startFirstRenewal starts a renewal that has arrived before the proxy had a cluster. In another cluster than the one that
// it names, it would extend a foreign lease.
func (c *forwardedCall) startFirstRenewal(flushQueue *rpc.FlushQueue) {
	switch err := cmp.Or(c.checkAttempt(), c.proxy.checkCluster(c.client, 0)); {
	case err != nil:
		c.failCall(flushQueue, err)
	case c.proxy.history.current.Load() == nil && c.client.HasMetadata(outcome.ClusterIDMetadataKey):
		flushQueue.RunAfter(retryDelay, c.startFirstRenewal)
	default:
		c.startAttempt(flushQueue)
	}
}

// endStreamsOfOtherClusters follows each change of the proxy's cluster, and precedes the use of its upstreams.
func (p *Proxy) endStreamsOfOtherClusters(flushQueue *rpc.FlushQueue) {
	p.watches.Hub.CheckAvailability()
	for _, s := range p.keepAlives.listStreams() {
		if err := p.checkCluster(s.Transport, 0); err != nil {
			s.HandleClose(flushQueue, err)
		}
	}
}
