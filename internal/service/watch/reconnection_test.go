package watch

import (
	"context"
	"testing"
	"testing/synctest"
)

type burstStream struct {
	*fakeStream
	burst context.Context
}

func (s burstStream) GetHandshakeBurst() context.Context { return s.burst }

func TestWatchesOfReconnectingClientsFollowTheirHandshakeBurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, Options{})
		burst, endBurst := context.WithCancel(t.Context())
		defer endBurst()
		firstRevision := h.putKeys(nil, "key")
		openWatch := func(burst context.Context) *fakeStream {
			opened := &fakeStream{harness: h}
			opened.receiver = h.hub.AcceptWatchStream(nil, burstStream{opened, burst})
			opened.createWatch(&createMessage{Key: []byte("key"), StartRevision: firstRevision + 1})
			h.runUntilIdle()
			return opened
		}
		held := openWatch(burst)
		closed := openWatch(burst)
		closed.receiver.HandleClose(nil, nil)
		openWatch(nil).expectResponses(1)
		h.putKeys(nil, "key")
		h.runUntilIdle()
		held.expectResponses(0)

		endBurst()
		synctest.Wait()
		h.runUntilIdle()
		if responses := held.expectResponses(2); !responses[0].Created || len(responses[1].Events) != 1 {
			t.Errorf("responses are %v, expected the creation and the event of the wait", responses)
		}
		closed.expectResponses(0)
		openWatch(burst).expectResponses(2)
	})
}
