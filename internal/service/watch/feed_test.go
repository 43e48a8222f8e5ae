package watch

import (
	"fmt"
	"testing"

	"quorate/internal/testutil"
	"quorate/internal/wire"
)

func TestGapNamesNoKeyOutsideSubscription(t *testing.T) {
	for _, isReplay := range []bool{false, true} {
		for _, expected := range [][2]string{{"host1/7", ""}, {"host1/", "host10"}} {
			h := newHarness(t, Options{})
			var keys []string
			for index := range 2000 {
				keys = append(keys, fmt.Sprint("host1/", index))
			}
			resume := wire.FeedRequest{Kind: wire.FeedResume}
			resume.From.Revision = h.putKeys(nil, keys...) + 1
			feed := &fakeStream{harness: h}
			subscribeFeed := func() {
				feed.receiver = h.hub.AcceptFeed(nil, feed)
				feed.receiver.HandleMessage(nil, (&wire.FeedRequest{Kind: wire.FeedSubscribe, Key: expected[0], End: expected[1]}).Append(nil))
				feed.receiver.HandleMessage(nil, resume.Append(nil))
				h.runUntilIdle()
			}
			if !isReplay {
				subscribeFeed()
			}
			transaction := h.store.Begin()
			transaction.DeleteRangeLazily([]byte("another-user"), []byte("secret"), nil)
			transaction.Commit()
			if h.hub.NotifyChange(nil); isReplay {
				subscribeFeed()
			}
			h.runUntilIdle()
			var gaps [][2]string
			for _, message := range feed.flushed {
				var update wire.FeedResponse
				testutil.RequireNoError(t, update.Decode(message))
				for _, gap := range update.Gaps {
					gaps = append(gaps, [2]string{string(gap.Key), string(gap.End)})
				}
			}
			if len(gaps) != 1 || gaps[0] != expected {
				t.Errorf("with isReplay %t, gaps are %q, expected %q", isReplay, gaps, expected)
			}
		}
	}
}
