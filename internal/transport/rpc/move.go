package rpc

// MoveReceiver is a Receiver that keeps its state on the poller of its connection.
type MoveReceiver interface {
	// HandleMove runs on the poller that has taken over the connection.
	HandleMove(batch *Batch)
}

// deliverMove does nothing unless batch belongs to another poller than at the last call.
func (c *connection) deliverMove(batch *Batch) {
	if c.pollerIndex == int32(batch.GetShardIndex()) {
		return
	}
	c.pollerIndex = int32(batch.GetShardIndex())
	var receivers []MoveReceiver
	c.mutex.Lock()
	for s := range c.streams.IterateStreams() {
		if receiver, followsMoves := s.receiver.(MoveReceiver); followsMoves {
			receivers = append(receivers, receiver)
		}
	}
	c.mutex.Unlock()
	for _, receiver := range receivers {
		receiver.HandleMove(batch)
	}
}
