package feed

// GetKnownRevision returns the highest revision that the feed has received from the cluster clusterID, or 0.
func (c *Client) GetKnownRevision(clusterID uint64) int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.clusterID != clusterID {
		return 0
	}
	return c.knownRevision
}
