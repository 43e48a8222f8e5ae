package rpc

import "quorate/internal/transport/http2"

const progressPayload = "quorate\x7f"

// progressPings implements ClientOptions.PingIntervalBytes. The ACKs are ignored.
type progressPings struct {
	intervalBytes, bytesSincePing int
}

func (p *progressPings) appendData(output *http2.Writer, streamID uint32, data []byte) {
	for p.intervalBytes > 0 && p.bytesSincePing+len(data) > p.intervalBytes {
		byteCount := p.intervalBytes - p.bytesSincePing
		output.AppendData(streamID, data[:byteCount])
		output.AppendPing(0, progressPayload)
		data, p.bytesSincePing = data[byteCount:], 0
	}
	output.AppendData(streamID, data)
	p.bytesSincePing += len(data)
}
