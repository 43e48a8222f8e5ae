package watchsim

import (
	"bytes"
	"slices"
	"sort"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"quorate/internal/kv"
	"quorate/internal/service/watch"
	"quorate/internal/transport/rpc"
)

const defaultWindowBytes = 64 << 10

// client is one Watch stream. It checks every response against the model.
type client struct {
	world *world
	token string
	pipe  *pipe
	// wasTokenExpired is the token's state when the stream was opened.
	wasTokenExpired bool
	// creating is in the order of the requests.
	creating, watches []*clientWatch
	// fragments is the concatenation of an incomplete response's fragments.
	fragments        *pb.WatchResponse
	progressRevision int64
	closeError       error
}

type clientWatch struct {
	request *pb.WatchCreateRequest
	id      int64
	// nextRevision is where the watch would resume.
	nextRevision int64
	// The model's state when the request was sent.
	requestRevision int64
	wasRevoked      bool

	eventCount int
	// end is the response that refused or canceled the watch.
	end *pb.WatchResponse
}

func (w *world) openClient(target *node, token string, windowBytes int) *client {
	c := &client{world: w, token: token, wasTokenExpired: w.model.leader.expiredTokens[token]}
	c.pipe = w.openPipe(target, target.hub.AcceptWatchStream, token, c, w.timerExecutor, windowBytes)
	return c
}

func (c *client) sendRequest(request *pb.WatchRequest) {
	message, err := proto.Marshal(request)
	if err != nil {
		c.world.t.Fatal(err)
	}
	clientEnd{c.pipe}.Send(nil, message)
}

func (c *client) createWatch(request *pb.WatchCreateRequest) *clientWatch {
	m := c.world.model
	created := &clientWatch{request: request, nextRevision: request.StartRevision, requestRevision: m.revision, wasRevoked: m.leader.revokedTokens[c.token]}
	c.creating = append(c.creating, created)
	c.sendRequest(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}})
	return created
}

func (c *client) cancelWatch(id int64) {
	c.sendRequest(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: id}}})
}

func (c *client) requestProgress() {
	c.sendRequest(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}})
}

func (*client) HandleHalfClose(*rpc.FlushQueue) {}
func (*client) HandleWritable(*rpc.FlushQueue)  {}

func (c *client) HandleClose(_ *rpc.FlushQueue, err error) {
	if c.closeError = err; status.Code(err) != codes.Unavailable {
		c.world.reportViolation("resumability", "the stream ended with %v, expected Unavailable", err)
	}
}

func (c *client) HandleMessage(_ *rpc.FlushQueue, message []byte) {
	response := &pb.WatchResponse{}
	if err := proto.Unmarshal(message, response); err != nil {
		c.world.reportViolation("framing", "%v", err)
	}
	if c.fragments != nil {
		if response.WatchId != c.fragments.WatchId || len(response.Events) == 0 {
			c.world.reportViolation("fragment order", "%.300v follows a fragment of watch %d", response, c.fragments.WatchId)
		}
		response.Events = append(c.fragments.Events, response.Events...)
	}
	index := slices.IndexFunc(c.watches, func(open *clientWatch) bool { return open.id == response.WatchId })
	switch c.fragments = nil; {
	case response.Created:
		c.handleCreated(response)
	case response.WatchId == watch.InvalidWatchID:
		c.progressRevision = response.Header.Revision
		for _, open := range c.watches {
			c.checkEvents(open, nil, response.Header.Revision)
		}
	case index < 0 || (response.Fragment && !c.watches[index].request.Fragment):
		c.world.reportViolation("addressing", "no watch expects %.300v", response)
	case response.Fragment:
		// etcd's Go client gives the application the header of the first fragment.
		if revision := response.Events[len(response.Events)-1].Kv.ModRevision; response.Header.Revision != revision {
			c.world.reportViolation("header revision", "a fragment of revision %d has the header revision %d", revision, response.Header.Revision)
		}
		c.fragments = response
	case response.Canceled:
		c.checkCancellation(c.watches[index], response)
		c.watches = slices.Delete(c.watches, index, index+1)
	default:
		// Some clients resume after the header revision and others after the last event, so no event may lie between them.
		c.checkEvents(c.watches[index], response.Events, response.Header.Revision)
	}
}

func (w *clientWatch) containsKey(key []byte) bool {
	return kv.IsKeyInRange(key, w.request.Key, w.request.RangeEnd)
}

func (c *client) handleCreated(response *pb.WatchResponse) {
	created, leader := c.creating[0], c.world.model.leader
	c.creating = c.creating[1:]
	isProtected := created.containsKey([]byte(protectedKey))
	if response.Canceled {
		created.end = response
		if !leader.expiredTokens[c.token] && (!isProtected || !leader.revokedTokens[c.token]) && !strings.Contains(response.CancelReason, "limit") {
			c.world.reportViolation("availability", "a permitted watch was refused: %v", response)
		}
		return
	}
	if c.wasTokenExpired || (created.wasRevoked && isProtected) {
		c.world.reportViolation("authorization", "token %q created %v", c.token, created.request)
	}
	if created.nextRevision == 0 {
		if created.nextRevision = response.Header.Revision + 1; created.nextRevision <= created.requestRevision || response.Header.Revision > c.world.model.revision {
			c.world.reportViolation("linearizability", "a watch requested at revision %d starts at %d", created.requestRevision, created.nextRevision)
		}
	}
	if response.Header.Revision != created.nextRevision-1 {
		c.world.reportViolation("header revision", "a watch from revision %d was created with the header revision %d", created.nextRevision, response.Header.Revision)
	}
	created.id, c.watches = response.WatchId, append(c.watches, created)
}

// checkEvents requires that events are exactly the watch's undelivered ones through revision.
func (c *client) checkEvents(w *clientWatch, events []*mvccpb.Event, revision int64) {
	m := c.world.model
	if revision < w.nextRevision-1 || revision > m.revision {
		c.world.reportViolation("watch order", "watch %v at revision %d received revision %d", w.request, w.nextRevision, revision)
	}
	if revocationRevision, isRevoked := m.revocationRevisions[c.token]; isRevoked && len(events) > 0 && revision > revocationRevision && w.containsKey([]byte(protectedKey)) {
		c.world.reportViolation("revocation", "token %q received revision %d after its revocation at %d", c.token, revision, revocationRevision)
	}
	w.eventCount += len(events)
	for _, expected := range m.events[sort.Search(len(m.events), func(i int) bool { return m.events[i].Kv.ModRevision >= w.nextRevision }):] {
		if expected.Kv.ModRevision > revision {
			break
		}
		// The filter of an event type has the number of that type.
		if !w.containsKey(expected.Kv.Key) || slices.Contains(w.request.Filters, pb.WatchCreateRequest_FilterType(expected.Type)) {
			continue
		}
		if len(events) == 0 || events[0].Type != expected.Type || !isSameKeyValue(events[0].Kv, expected.Kv) {
			c.world.reportViolation("watch completeness", "watch %v from revision %d through %d received %.300v, expected %.300v", w.request, w.nextRevision, revision, events[:min(len(events), 1)], expected)
		}
		c.checkPrevious(w, events[0].PrevKv, expected)
		events = events[1:]
	}
	if len(events) > 0 {
		c.world.reportViolation("watch completeness", "watch %v from revision %d received the unexpected %.300v", w.request, w.nextRevision, events[0])
	}
	w.nextRevision = revision + 1
}

// checkPrevious allows an omission only in the revision at which the request starts, if that was compacted.
func (c *client) checkPrevious(w *clientWatch, previous *mvccpb.KeyValue, event *mvccpb.Event) {
	expected, start := event.PrevKv, w.request.StartRevision
	if !w.request.PrevKv || (previous == nil && event.Kv.ModRevision == start && start <= c.world.model.compactRevision) {
		expected = nil
	}
	if !isSameKeyValue(previous, expected) {
		c.world.reportViolation("previous value", "watch %v received %.300v for revision %d, expected %.300v", w.request, previous, event.Kv.ModRevision, expected)
	}
}

func isSameKeyValue(left, right *mvccpb.KeyValue) bool {
	return bytes.Equal(left.GetKey(), right.GetKey()) && bytes.Equal(left.GetValue(), right.GetValue()) && left.GetVersion() == right.GetVersion() &&
		left.GetCreateRevision() == right.GetCreateRevision() && left.GetModRevision() == right.GetModRevision()
}

func (c *client) checkCancellation(w *clientWatch, response *pb.WatchResponse) {
	m := c.world.model
	switch w.end = response; {
	case strings.Contains(response.CancelReason, "replaced"):
	case response.CompactRevision == 0:
		// The header of a watch that starts in the future precedes its start revision, like that of its creation.
		if response.Header.Revision != w.nextRevision-1 {
			c.checkEvents(w, nil, response.Header.Revision)
		}
	case response.CancelReason == watch.CompactedReason:
		if w.nextRevision >= response.CompactRevision || response.CompactRevision > m.compactRevision {
			c.world.reportViolation("cut off", "a watch at revision %d received %v, and the compaction revision is %d", w.nextRevision, response, m.compactRevision)
		}
	default:
		c.checkEvents(w, nil, response.CompactRevision-1)
		// A response that was incomplete at the timeout is finished first, so a watch with events may end at a recent revision.
		if delay := c.world.now - m.commitTimes[response.CompactRevision]; delay < watch.DefaultStallTimeout && response.CompactRevision <= m.revision && w.eventCount == 0 {
			c.world.reportViolation("cut off", "a watch that is late by %v received %v", delay, response)
		}
	}
}
