package rpc

// MoveReceiver is a Receiver that keeps its state on the poller of its connection.
type MoveReceiver interface {
	// HandleMove runs on the poller that has taken over the connection.
	HandleMove(flushQueue *FlushQueue)
}

// deliverMove does nothing unless flushQueue belongs to another poller than at the last call.
func (c *connection) deliverMove(flushQueue *FlushQueue) {
	if c.pollerIndex == int32(flushQueue.GetShardIndex()) {
		return
	}
	c.pollerIndex = int32(flushQueue.GetShardIndex())
	var receivers []MoveReceiver
	c.mutex.Lock()
	for s := range c.streams.IterateStreams() {
		if receiver, followsMoves := s.receiver.(MoveReceiver); followsMoves {
			receivers = append(receivers, receiver)
		}
	}
	c.mutex.Unlock()
	for _, receiver := range receivers {
		receiver.HandleMove(flushQueue)
	}
}
