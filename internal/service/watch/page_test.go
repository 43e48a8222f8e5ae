package watch

import (
	"math"
	"math/rand/v2"
	"testing"

	"quorate/internal/kv"
	"quorate/internal/wire"
)

func TestPrefixFromCheckpointsEqualsDecodedPrefix(t *testing.T) {
	const lastRevision = 1000
	page, random := &Page{Next: kv.Position{Revision: lastRevision + 1}}, rand.New(rand.NewPCG(3, 3))
	for revision := range int64(lastRevision) {
		for range random.IntN(4) {
			event := kv.Event{KeyValue: kv.KeyValue{Key: []byte("key"), Value: make([]byte, random.IntN(100)), ModRevision: revision + 1}}
			page.Events, page.EventCount = wire.AppendEvent(page.Events, &event, false), page.EventCount+1
		}
	}
	reference := page.clonePage()
	if page.BuildCheckpoints(64 << 10); len(page.checkpoints) < 100 {
		t.Fatalf("the page has %d checkpoints, expected at least 100", len(page.checkpoints))
	}
	for range 2000 {
		fromRevision, maxBytes := 1+random.Int64N(lastRevision), random.IntN(1<<random.IntN(18))
		toRevision := fromRevision + random.Int64N(lastRevision)
		suffix, referenceSuffix := page.GetSuffix(1+fromRevision/2).GetSuffix(fromRevision), reference.GetSuffix(fromRevision)
		actual, longest := suffix.findPrefix(toRevision, maxBytes), referenceSuffix.findPrefix(toRevision, maxBytes)
		expected := referenceSuffix.findPrefix(actual.next.Revision-1, math.MaxInt)
		if actual != expected || actual.next.Revision > longest.next.Revision || (actual != longest && actual.byteCount <= maxBytes/2) {
			t.Fatalf("the prefix of revisions %d to %d within %d bytes is %+v, expected %+v; the longest is %+v", fromRevision, toRevision, maxBytes, actual, expected, longest)
		}
	}
}
