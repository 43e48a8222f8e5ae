package wire

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"pgregory.net/rapid"

	"quorate/internal/kv"
)

func requireDeltaRoundTrip(t rapid.TB, events []byte) {
	var update FeedResponse
	if err := update.Decode(AppendDeltaEvents(nil, events)); err != nil || !bytes.Equal(update.Events, events) {
		t.Fatalf("events are %x with error %v, expected %x", update.Events, err, events)
	}
}

func TestDeltaEncodingPreservesEvents(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		numbers, texts := rapid.OneOf(rapid.Int64Range(0, 2), rapid.Int64()), rapid.SliceOf(rapid.ByteMax(1))
		drawKeyValue := func() kv.KeyValue {
			return kv.KeyValue{
				Key: texts.Draw(t, "key"), Value: texts.Draw(t, "value"), Lease: numbers.Draw(t, "lease"),
				CreateRevision: numbers.Draw(t, "create revision"), ModRevision: numbers.Draw(t, "mod revision"), Version: numbers.Draw(t, "version"),
			}
		}
		var events []byte
		for _, isDelete := range rapid.SliceOf(rapid.Bool()).Draw(t, "deletions") {
			events = AppendEvent(events, &kv.Event{KeyValue: drawKeyValue(), Previous: drawKeyValue(), IsDelete: isDelete}, rapid.Bool().Draw(t, "hasPrevious"))
		}
		requireDeltaRoundTrip(t, events)
	})
}

// buildLockEvents returns alternating acquisitions and releases of random locks.
func buildLockEvents(eventCount int) (events []byte) {
	random := rand.NewChaCha8([32]byte{})
	for index := range int64(eventCount) {
		event := kv.Event{KeyValue: kv.KeyValue{Key: fmt.Appendf(nil, "bench/lock/%08d", random.Uint64()%8000), ModRevision: 1e7 + 5*index}, IsDelete: index%2 == 1}
		if !event.IsDelete {
			event.CreateRevision, event.Version, event.Lease, event.Value = event.ModRevision, 1, int64(random.Uint64()>>1), make([]byte, 24)
			_, _ = random.Read(event.Value[4:])
		}
		events = AppendEvent(events, &event, false)
	}
	return events
}

func FuzzDeltaEvents(f *testing.F) {
	reader := NewReader(AppendDeltaEvents(nil, buildLockEvents(3)))
	reader.Next()
	f.Add(reader.Bytes)
	f.Fuzz(func(t *testing.T, encoding []byte) {
		if events, err := decodeDeltaEvents(encoding); err == nil {
			requireDeltaRoundTrip(t, events)
		}
	})
}

func BenchmarkEventEncodings(b *testing.B) {
	for _, eventCount := range []int{40, 400} {
		for name, appendEvents := range map[string]func(buffer, events []byte) []byte{"delta": AppendDeltaEvents, "zstd": AppendCompressedEvents} {
			events := buildLockEvents(eventCount)
			encoding := appendEvents(nil, events)
			for step, runStep := range map[string]func(){
				"encode": func() { encoding = appendEvents(encoding[:0], events) },
				"decode": func() { _ = new(FeedResponse).Decode(encoding) },
			} {
				b.Run(fmt.Sprint(eventCount, "/", name, "/", step), func(b *testing.B) {
					for b.Loop() {
						runStep()
					}
					b.ReportMetric(float64(len(encoding))/float64(len(events)), "size-ratio")
				})
			}
		}
	}
}
