package proxy

import (
	"math"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"quorate/internal/platform/clock"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

const (
	// maxMergedListBytes bounds a response that the proxy holds as a whole for several clients.
	maxMergedListBytes = 32 << 20
	// Such a response reaches its connections in about transferRoundCount rounds. A slow one holds up the next round
	// for maxTransferSlotTime at most, and one that accepts no data for maxTransferStallTime.
	transferRoundCount   = 16
	maxTransferSlotTime  = time.Second
	maxTransferStallTime = 200 * time.Millisecond
)

// listMerger sends one large list upstream for many workers. While a list is unanswered, identical ones wait.
// Those that wait when it is sent receive its response. All of them were unsent at that time, have the same
// credentials, and have finished waiting for the proxy's writes. So the response is valid for each.
type listMerger struct {
	mutex sync.Mutex
	// waiting has an entry for each unanswered list, by the result of buildListKey.
	waiting map[string][]*separateCall
}

// buildListKey encodes everything of a call on which the upstream's answer can depend.
func (c *separateCall) buildListKey() string {
	key := protowire.AppendBytes(nil, c.request)
	key = protowire.AppendString(key, c.caller.Token)
	key = protowire.AppendString(key, wire.GetOriginHost(c.client))
	c.client.VisitMetadata(func(name, value string) {
		key = protowire.AppendString(protowire.AppendString(key, name), value)
	})
	return string(key)
}

// holdList reports whether it has taken over c, which has a slot. It does so once at most, and only in the first proxy.
func (m *listMerger) holdList(flushQueue *rpc.FlushQueue, c *separateCall) (isHeld bool) {
	if c.hasPassedMerger || c.method != rangeMethod || c.isPointRead || c.isSerializable ||
		c.client.HasMetadata(separateMetadataKey) {
		return false
	}
	c.hasPassedMerger = true
	c.holdTime = flushQueue.ReadClock()
	c.timeoutAtHold, c.hasDeadline = rpc.GetRemainingTime(c.client)
	key := c.buildListKey()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	waiting, isHeld := m.waiting[key]
	if isHeld {
		waiting = append(waiting, c)
	} else {
		c.listKey = key
	}
	m.waiting[key] = waiting
	return isHeld
}

// mergeWaitingCalls precedes each upstream call of c.
func (m *listMerger) mergeWaitingCalls(c *separateCall) {
	if c.listKey == "" {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	c.mergedCalls = append(c.mergedCalls, m.waiting[c.listKey]...)
	m.waiting[c.listKey] = nil
	receivers := slices.Clone(c.mergedCalls)
	for _, receiver := range receivers {
		receiver.listSender.Store(c)
	}
	c.listReceivers.Store(&receivers)
}

// startNextList follows the response to c, or its failure. The calls that are still
// merged with c wait again: sent separately, they would multiply the load of an upstream that has refused one.
func (m *listMerger) startNextList(flushQueue *rpc.FlushQueue, c *separateCall) {
	if c.listKey == "" {
		return
	}
	unanswered := c.mergedCalls
	c.mergedCalls = nil
	m.startListOfKey(flushQueue, c.takeListKey(), unanswered)
}

// takeListKey obliges the caller to call startListOfKey.
func (c *separateCall) takeListKey() string {
	key := c.listKey
	c.listKey = ""
	c.listReceivers.Store(nil)
	return key
}

func (m *listMerger) startListOfKey(flushQueue *rpc.FlushQueue, key string, waiting []*separateCall) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	waiting = append(waiting, m.waiting[key]...)
	if len(waiting) == 0 {
		delete(m.waiting, key)
		return
	}
	index := findLongestLivedCall(waiting, flushQueue.ReadClock())
	next := waiting[index]
	next.listKey = key
	m.waiting[key] = slices.Delete(waiting, index, index+1)
	flushQueue.Defer(next.forwardedCall)
}

// findLongestLivedCall returns the index of the call that its client is expected to abandon last, because the next
// one must wait for credit again if that happens before the list is sent. A client without a deadline is expected to
// wait as long again as it already has.
func findLongestLivedCall(calls []*separateCall, now time.Duration) (longestIndex int) {
	longestTime := time.Duration(math.MinInt64)
	for index, call := range calls {
		waitedTime := now - call.holdTime
		remainingTime := waitedTime
		if call.hasDeadline {
			remainingTime = call.timeoutAtHold - waitedTime
		}
		if remainingTime > longestTime {
			longestIndex = index
			longestTime = remainingTime
		}
	}
	return longestIndex
}

// sendMergedCallsSeparately follows a response that is too large to hold.
func (c *separateCall) sendMergedCallsSeparately(flushQueue *rpc.FlushQueue) {
	for _, merged := range c.mergedCalls {
		flushQueue.Defer(merged.forwardedCall)
	}
	c.mergedCalls = nil
}

// replyToAll completes c and its merged calls with a response of one chunk.
func (c *separateCall) replyToAll(flushQueue *rpc.FlushQueue, message []byte) {
	for _, call := range c.takeAllCalls() {
		call.proxy.largeReads.recordResponse(call.caller.ClientID, len(message))
		call.client.(rpc.Call).Reply(flushQueue, message)
		call.releaseCall(flushQueue)
	}
}

func (c *separateCall) takeAllCalls() []*separateCall {
	calls := slices.Concat(c.mergedCalls, []*separateCall{c})
	c.mergedCalls = nil
	return calls
}

// tryShareResponse receives a longer response as a whole, and sends it to the call and its merged calls at the rate of
// each. It returns false if the call must stream the response, and has then started the others.
func (s *streamedResponse) tryShareResponse(response rpc.PartialResponse) (isCompleted bool) {
	var flushQueue rpc.FlushQueue
	defer flushQueue.Flush()
	// Stalled clients retain the message, and must leave memory for other calls.
	output := s.proxy.options.OutputBudget
	maxBytes := min(maxMergedListBytes, output.GetLimitBytes()/2-output.GetReservedBytes())
	if len(s.mergedCalls) == 0 || response.TotalBytes > maxBytes || !output.TryReserve(response.TotalBytes) {
		s.sendMergedCallsSeparately(&flushQueue)
		s.proxy.lists.startNextList(&flushQueue, s.separateCall)
		return false
	}
	defer output.Release(response.TotalBytes)
	message := make([]byte, 0, response.TotalBytes)
	var err error
	for err == nil && len(message) < response.TotalBytes {
		err = response.WritePart(func(part []byte) { message = append(message, part...) })
	}
	s.source.stream.Cancel(&flushQueue)
	if err != nil {
		s.failCall(&flushQueue, err)
		return true
	}
	flushQueue.Flush()
	lists, key := &s.proxy.lists, s.takeListKey()
	transferMessage(s.takeAllCalls(), message, response.Timeout, sync.OnceFunc(func() {
		lists.startListOfKey(&flushQueue, key, nil)
		flushQueue.Flush()
	}))
	return true
}

// transferMessage completes calls a few connections at a time, the oldest first. If all shared the link or the clients'
// cores at once, they would miss their deadlines together. It calls startNextList at least once: as soon as the window
// shows spare CPU time, or all transfers have started.
func transferMessage(calls []*separateCall, message []byte, timeout time.Duration, startNextList func()) {
	var transfers sync.WaitGroup
	defer transfers.Wait()
	defer startNextList()
	groups := groupCallsByConnection(calls)
	window := newTransferWindow(len(groups)/transferRoundCount, clock.ReadMonotonic)
	for _, group := range groups {
		if window.hasFullSize() {
			startNextList()
		}
		window.acquireSlot()
		transfers.Go(func() { transferToConnection(group, message, timeout, sync.OnceFunc(window.releaseSlot)) })
	}
}

// groupCallsByConnection keeps the order of the connections' first calls.
func groupCallsByConnection(calls []*separateCall) (groups [][]*separateCall) {
	groupIndexes := map[uint64]int{}
	for _, call := range calls {
		index, exists := groupIndexes[call.caller.ClientID]
		if !exists {
			index = len(groups)
			groupIndexes[call.caller.ClientID] = index
			groups = append(groups, nil)
		}
		groups[index] = append(groups[index], call)
	}
	return groups
}

// transferToConnection calls releaseSlot at least once.
func transferToConnection(calls []*separateCall, message []byte, timeout time.Duration, releaseSlot func()) {
	defer releaseSlot()
	defer time.AfterFunc(maxTransferSlotTime, releaseSlot).Stop()
	stallTimer := time.AfterFunc(maxTransferStallTime, releaseSlot)
	defer stallTimer.Stop()
	var transfers sync.WaitGroup
	for _, call := range calls {
		transfers.Go(func() {
			response := rpc.NewSlicedResponse(message, timeout)
			writePart := response.WritePart
			response.WritePart = func(write func([]byte)) error {
				stallTimer.Reset(maxTransferStallTime)
				return writePart(write)
			}
			call.client.(rpc.Call).ReplyInParts(response)
			var flushQueue rpc.FlushQueue
			call.releaseCall(&flushQueue)
			flushQueue.Flush()
		})
	}
	transfers.Wait()
}
