package echo

import (
	"net"
	"testing"
	"time"

	"quorate/internal/testutil"
)

func TestClockOffsetIsThatOfTheServer(t *testing.T) {
	connection := testutil.RequireResult(net.ListenPacket("udp", "127.0.0.1:0"))(t)
	defer connection.Close()
	go ServeClock(connection, func() time.Time { return time.Now().Add(time.Hour) })
	offset := testutil.RequireResult(MeasureClockOffset(connection.LocalAddr().String()))(t)
	if (offset - time.Hour).Abs() > clockSampleTimeout {
		t.Fatalf("offset is %v, expected %v", offset, time.Hour)
	}
}
