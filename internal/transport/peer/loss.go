package peer

import "golang.org/x/sys/unix"

// A lost packet costs a frequent probe one more interval, which is within the noise. It costs a
// client's sparse connection a retransmission timeout of 200 ms. So loss is taken from the kernel's counters.

const (
	// lossWindowSegments is the sample that tells 3% of loss from 1%. It spans minWindowTicks to maxWindowTicks.
	lossWindowSegments             = 500
	minWindowTicks, maxWindowTicks = 4.0, 30.0
	// toleratedLossCount keeps single losses on an idle connection from counting.
	toleratedLossCount = 2
	// maxLossPerTick limits the weight of a short outage, after which a whole window is retransmitted.
	maxLossPerTick = 0.1
)

// lossEstimator keeps moving sums of one connection's segment counters.
type lossEstimator struct {
	totalSentCount, totalLostCount uint32
	sentCount, lostCount           float64
}

// recordCounters takes cumulative counts, which may wrap around, and returns the recent loss ratio.
func (e *lossEstimator) recordCounters(totalSentCount, totalLostCount uint32) float64 {
	sentCount, lostCount := float64(totalSentCount-e.totalSentCount), float64(int32(totalLostCount-e.totalLostCount))
	e.totalSentCount, e.totalLostCount = totalSentCount, totalLostCount
	weight := 1 - min(max(sentCount/lossWindowSegments, 1/maxWindowTicks), 1/minWindowTicks)
	e.sentCount = weight*e.sentCount + sentCount
	e.lostCount = max(weight*e.lostCount+min(lostCount, toleratedLossCount+maxLossPerTick*sentCount), 0)
	return max(e.lostCount-toleratedLossCount, 0) / max(e.sentCount, lossWindowSegments)
}

// measureLoss runs once per tick. It omits the retransmissions that the peer has reported as duplicates.
func (c *connection) measureLoss() (lossRatio float64) {
	info, err := c.readTCPInfo()
	if err != nil {
		// A closed connection has no loss.
		return 0
	}
	return c.loss.recordCounters(info.Data_segs_out, info.Total_retrans-info.Dsack_dups)
}

func (c *connection) readTCPInfo() (info *unix.TCPInfo, err error) {
	err = c.socket.runIfOpen(func() error {
		info, err = unix.GetsockoptTCPInfo(c.socket.stream.GetDescriptor(), unix.IPPROTO_TCP, unix.TCP_INFO)
		return err
	})
	return info, err
}
