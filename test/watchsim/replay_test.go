package watchsim

import (
	"bytes"
	"testing"

	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

// feedRecorder is the client of a feed. It keeps the concatenated messages.
type feedRecorder struct{ messages []byte }

func (r *feedRecorder) HandleMessage(_ *rpc.FlushQueue, message []byte) {
	r.messages = append(r.messages, message...)
}
func (*feedRecorder) HandleHalfClose(*rpc.FlushQueue)    {}
func (*feedRecorder) HandleWritable(*rpc.FlushQueue)     {}
func (*feedRecorder) HandleClose(*rpc.FlushQueue, error) {}

func TestReplayNamesNoKeyOutsideItsSubscriptions(t *testing.T) {
	const secretPrefix, permittedKey = "secret/", "permitted"
	runAtEachTier(t, func(t *testing.T, w *world, target *node) {
		w.putKeys(1, listKeys(secretPrefix+"deleted/", 2000)...)
		w.settleWork()
		other := w.openClient(target, "", defaultWindowBytes)
		other.createWatch(newPrefixRequest(secretPrefix))
		other.createWatch(newPrefixRequest(permittedKey))
		w.settleWork()
		// A large value and a large deletion each become a gap that names its keys.
		firstRevision := w.putKeys(1<<20, secretPrefix+"large")
		w.deleteRange(secretPrefix+"deleted/", secretPrefix+"deleted0")
		w.putKeys(1, permittedKey)
		w.settleWork()

		recorder, permitted := new(feedRecorder), newPrefixRequest(permittedKey)
		feed := clientEnd{w.openPipe(target, target.hub.AcceptFeed, "", recorder, w.newExecutor(), defaultWindowBytes)}
		feed.Send(nil, (&wire.FeedRequest{Kind: wire.FeedSubscribe, SubscriptionID: 1, Key: permittedKey, End: string(permitted.RangeEnd)}).Append(nil))
		resume := wire.FeedRequest{Kind: wire.FeedResume}
		resume.From.Revision = firstRevision
		feed.Send(nil, resume.Append(nil))
		w.settleWork()
		if !bytes.Contains(recorder.messages, []byte(permittedKey)) || bytes.Contains(recorder.messages, []byte(secretPrefix)) {
			t.Errorf("the feed received %q, expected %q and no key under %q", recorder.messages, permittedKey, secretPrefix)
		}
	})
}
