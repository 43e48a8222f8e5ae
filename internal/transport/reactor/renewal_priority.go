package reactor

import "time"

// A renewal waits in its socket behind the client's other calls, and under overload fair queuing can leave a heavy socket unread
// for several rounds. So every second quantum may go, round-robin, to a socket that carries renewals and has waited for maxRenewalWait.
const (
	maxRenewalWait = time.Second
	// maxScannedSlots bounds the search for such a socket, per quantum.
	maxScannedSlots = 64
)

// runRenewalQuantum leaves the socket in the ready queue, and returns its cost for maxBytesPerPoll.
func (p *Poller) runRenewalQuantum(flushQueue *FlushQueue) (byteCount int) {
	if !p.inputLimit.HasLastingDelay(p.now) {
		return 0
	}
	for range maxScannedSlots {
		p.renewalScanIndex = (p.renewalScanIndex + 1) % len(p.slots)
		slot := &p.slots[p.renewalScanIndex]
		if slot.readyEvents != 0 && slot.socket != nil && p.now-max(slot.readyTime, slot.quantumTime) >= maxRenewalWait && slot.socket.CarriesRenewals {
			byteCount, _ = p.runQuantum(flushQueue, slot)
			slot.markedBytes, p.exemptBytes = slot.markedBytes-int32(byteCount), 0
			break
		}
	}
	return byteCount
}
