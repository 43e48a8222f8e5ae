package echo

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"net"
	"time"
)

// A clock request is the client's Unix time in nanoseconds. The response repeats it and adds the server's.
const (
	timestampBytes     = 8
	clockSampleCount   = 50
	clockSampleTimeout = 200 * time.Millisecond
)

// ServeClock answers clock requests until connection is closed.
func ServeClock(connection net.PacketConn, readClock func() time.Time) {
	request := make([]byte, timestampBytes)
	for {
		_, client, err := connection.ReadFrom(request)
		if err != nil {
			return
		}
		// The client tolerates a lost response.
		_, _ = connection.WriteTo(binary.LittleEndian.AppendUint64(request, uint64(readClock().UnixNano())), client)
	}
}

// MeasureClockOffset returns how far the clock served at address is ahead of this machine's.
// The error is at most half of the shortest round trip.
func MeasureClockOffset(address string) (offset time.Duration, err error) {
	connection, err := net.Dial("udp", address)
	if err != nil {
		return 0, err
	}
	defer connection.Close()
	minRoundTrip, response := time.Duration(math.MaxInt64), make([]byte, 2*timestampBytes)
	for range clockSampleCount {
		deadlineErr := connection.SetDeadline(time.Now().Add(clockSampleTimeout))
		_, writeErr := connection.Write(binary.LittleEndian.AppendUint64(nil, uint64(time.Now().UnixNano())))
		_, readErr := connection.Read(response)
		if err = errors.Join(deadlineErr, writeErr, readErr); err != nil {
			continue
		}
		sendTime := time.Unix(0, int64(binary.LittleEndian.Uint64(response)))
		serverTime := time.Unix(0, int64(binary.LittleEndian.Uint64(response[timestampBytes:])))
		if roundTrip := time.Since(sendTime); roundTrip < minRoundTrip {
			minRoundTrip, offset = roundTrip, serverTime.Sub(sendTime)-roundTrip/2
		}
	}
	if minRoundTrip == math.MaxInt64 {
		return 0, fmt.Errorf("read the clock at UDP address %s: %w", address, err)
	}
	return offset, nil
}
