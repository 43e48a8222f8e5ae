package rpc

// responseBacklogDivisor is the part of the output budget from which reads wait for their connection's earlier
// responses. It leaves a margin below the half at which responses are dropped.
const responseBacklogDivisor = 8

// responseWaiters holds the reads whose responses would lengthen a long backlog. The connection's mutex guards it.
type responseWaiters struct {
	waiters []responseWaiter
	// startedBytes is the expected size of the responses of the waiters that have started and not finished.
	startedBytes int
}

type responseWaiter struct {
	byteCount int
	start     func(finishWait func())
}

func (c *connection) hasResponseBacklogLocked() bool {
	return c.pendingUnaryBytes+c.responseWaiters.startedBytes >= c.server.outputBudget.GetLimitBytes()/responseBacklogDivisor
}

// ResponseBacklog is a connection with a long backlog of responses.
type ResponseBacklog connection

// FindResponseBacklog returns nil unless a read that can be repeated should wait for its connection instead of replying.
func FindResponseBacklog(call Call) *ResponseBacklog {
	if finder, isFinder := call.(interface{ FindResponseBacklog() *ResponseBacklog }); isFinder {
		return finder.FindResponseBacklog()
	}
	return nil
}

// FindResponseBacklog implements the function of that name.
func (s *stream) FindResponseBacklog() *ResponseBacklog {
	c := s.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.hasResponseBacklogLocked() {
		return nil
	}
	return (*ResponseBacklog)(c)
}

// WaitForRoom calls start once the connection has room for a response of about byteCount bytes, or has closed.
// start must neither block nor use the connection, and finishWait must follow the reply.
func (b *ResponseBacklog) WaitForRoom(byteCount int, start func(finishWait func())) {
	c := (*connection)(b)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.responseWaiters.waiters = append(c.responseWaiters.waiters, responseWaiter{byteCount, start})
	c.startResponseWaitersLocked()
}

// startResponseWaitersLocked follows each reduction of the backlog.
func (c *connection) startResponseWaitersLocked() {
	w := &c.responseWaiters
	for len(w.waiters) > 0 && !c.hasResponseBacklogLocked() {
		first := w.waiters[0]
		w.waiters[0], w.waiters = responseWaiter{}, w.waiters[1:]
		w.startedBytes += first.byteCount
		first.start(func() {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			w.startedBytes -= first.byteCount
			c.startResponseWaitersLocked()
		})
	}
}
