package session

import (
	"testing"

	"quorate/internal/wire"
)

// A proxy repeats its unanswered writes after a failover. Without the stored outcome, such a write fails with an unknown outcome.
func TestAnsweredOutcomesOfIdleProxiesDoNotFillLimit(t *testing.T) {
	t.Parallel()
	const idleProxyCount, burstWriteCount, burstOutcomeBytes, outcomeBytes = 40, 128, 7000, 1000
	table := NewTable()
	for index := range idleProxyCount {
		number := wire.WriteNumber{SessionID: table.Register(buildName(index), 0, "", 0)}
		for number.Sequence = range uint64(burstWriteCount) {
			table.RecordOutcome(table.FindSession(number), number, make([]byte, burstOutcomeBytes), 0)
		}
		// This write reports that the proxy has received all earlier outcomes.
		number.Sequence, number.FirstUnanswered = burstWriteCount, burstWriteCount
		table.RecordOutcome(table.FindSession(number), number, []byte{1}, 0)
	}
	number := wire.WriteNumber{SessionID: table.Register(buildName(idleProxyCount), 0, "", 0)}
	table.RecordOutcome(table.FindSession(number), number, make([]byte, outcomeBytes), 0)
	if storedBytes := len(table.FindSession(number).FindOutcome(number.Sequence)); storedBytes != outcomeBytes {
		t.Errorf("the unanswered outcome has %d stored bytes, expected %d; %d idle proxies with one unanswered byte each are charged %d bytes",
			storedBytes, outcomeBytes, idleProxyCount, table.outcomeBytes)
	}
}
