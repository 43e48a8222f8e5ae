package proxy

import (
	"time"

	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/rpc"
)

// pollersPerReadChannel share one stream. Its dictionary then finds more repetitions, and the replica gets fewer packets.
// More pollers could saturate the one that receives the stream, here or in the replica (journal/proxy-cpu.md).
const pollersPerReadChannel = 4

func (p *Proxy) countReadChannels() int { return (p.options.CoreCount-1)/pollersPerReadChannel + 1 }

// getReadLink avoids, where it can, the first poller, which has the feed, and the last, which has the writes.
func (p *Proxy) getReadLink(links *upstreamLinks, channelIndex int) *link {
	return links.getDataLink((p.options.CoreCount-1)/2 + channelIndex)
}

func (p *Proxy) createReadLanes(executors []rpc.Executor, maxWaitingCost int) {
	for range p.countReadChannels() {
		p.readChannels = append(p.readChannels, &batchrpc.Channel{OnLateRequests: p.routing, Executors: executors})
	}
	for index, executor := range executors {
		reads, writes := p.readChannels[index%len(p.readChannels)], p.writes.channel
		p.reads = append(p.reads, newLane(maxWaitingCost, reads))
		executor.Post(rpc.FlusherFunc(func(flushQueue *rpc.FlushQueue) {
			flushQueue.DeferInput(func(now time.Duration) time.Duration {
				return min(reads.GetHoldEndTime(now), writes.GetHoldEndTime(now))
			})
		}))
	}
}
