package session

import (
	"bytes"
	"fmt"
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

// No outcome is acknowledged, and their sum is several times the buffer's limit.
func TestFullBufferPreservesSelectedOutcomes(t *testing.T) {
	const outcomeCount, selectedInterval, recentCount = 4000, 7, 300
	table := NewTable()
	table.ShouldPreserve = func(outcome []byte) bool { return len(outcome) < 1000 }
	buildOutcome := func(sequence uint64) []byte {
		if sequence%selectedInterval == 0 {
			return fmt.Append(nil, sequence)
		}
		return fmt.Appendf(nil, "%03000d", sequence)
	}
	number := wire.WriteNumber{SessionID: table.Register(Name{}, 1, "", 0), Secret: 1}
	for number.Sequence = range uint64(outcomeCount) {
		table.RecordOutcome(table.FindSession(number), number, buildOutcome(number.Sequence), 0)
		if number.Sequence == outcomeCount/2 {
			if err := table.Restore(table.Encode()); err != nil {
				t.Fatal(err)
			}
		}
	}
	for sequence := range uint64(outcomeCount) {
		outcome := table.FindSession(number).FindOutcome(sequence)
		isRequired := sequence%selectedInterval == 0 || sequence >= outcomeCount-recentCount
		if (isRequired || outcome != nil) && !bytes.Equal(outcome, buildOutcome(sequence)) {
			t.Fatalf("sequence %d has the outcome %q", sequence, outcome)
		}
	}
	if table.outcomeBytes > maxSessionBytes {
		t.Errorf("outcomes take %d bytes, expected at most %d", table.outcomeBytes, maxSessionBytes)
	}
}
