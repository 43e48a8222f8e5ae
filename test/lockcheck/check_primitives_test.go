package lockcheck

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "quorate/api/coordinationpb"
	"quorate/internal/testutil"
)

const anyWaiterKey = "/lock2/any-00/4"

func encodeJob(t *testing.T, attempt int32) string {
	job := &pb.Job{Item: &pb.Item{Id: []byte("x"), Value: []byte("data")}, Attempt: attempt, ItemRevision: 11}
	return string(testutil.RequireResult(proto.Marshal(job))(t))
}

// buildPrimitiveRecord returns a valid record. The time of each event is its revision.
func buildPrimitiveRecord(t *testing.T) *Record {
	light := FormatOwner("client", 1)
	heavy := FormatOwner("client", 2)
	events := []Event{
		{Revision: 2, Key: "/lock1/1", Token: 2, Lease: 1, State: stateGranted, Value: heavy},
		{Revision: 2, Key: "/lock2/1", Token: 2, Lease: 1, State: stateGranted, Value: heavy},
		{Revision: 3, Key: "/lock1/2", Token: 3, Lease: 2, State: stateGranted, Value: light},
		{Revision: 4, Key: "/lock1/3", Token: 4, Lease: 3, State: stateWaiting, Value: light},
		{Revision: 5, Key: "/lock1/1"},
		{Revision: 5, Key: "/lock2/1"},
		{Revision: 6, Key: "/lock1/3", Token: 4, Lease: 3, State: stateGranted, Value: light},
		{Revision: 7, Key: "/lock3/4", Token: 7, Lease: 4, State: stateGranted, Value: "client"},
		{Revision: 7, Key: anyWaiterKey, Token: 7, Lease: 4, State: stateGranted, Value: "/lock3"},
		{Revision: 8, Key: "/lock1.fenced", Token: 8, Value: "4"},
		{Revision: 9, Key: "/lock1/2"},
		{Revision: 9, Key: "/lock1/3"},
		{Revision: 10, Key: "/lock3/4"},
		{Revision: 10, Key: anyWaiterKey},
		{Revision: 11, Key: "/queue/items/x", Token: 11, Value: "data"},
		{Revision: 12, Key: "/queue/5", Token: 12, Lease: 5, State: stateGranted, Value: encodeJob(t, 1)},
		{Revision: 13, Key: "/queue/5"},
		{Revision: 14, Key: "/queue/6", Token: 14, Lease: 6, State: stateGranted, Value: encodeJob(t, 2)},
		{Revision: 15, Key: "/results/x", Token: 15, Value: "14"},
		{Revision: 15, Key: "/queue/items/x"},
		{Revision: 15, Key: "/queue/6"},
		{Revision: 16, Key: "/round/arrived/0/a", Token: 16},
		{Revision: 17, Key: "/round/arrived/0/b", Token: 17},
		{Revision: 18, Key: "/round/open", Token: 18, Value: "1"},
		{Revision: 18, Key: "/round/arrived/0/"},
		{Revision: 18, Key: "/round/arrived/0/a"},
		{Revision: 18, Key: "/round/arrived/0/b"},
		{Revision: 19, Key: "/sum", Token: 19, Value: "5"},
	}
	for index := range events {
		events[index].Time = time.Duration(events[index].Revision)
	}
	submission := &pb.SubmitRequest{Items: []*pb.Item{{Id: []byte("x")}}}
	return &Record{
		Names: "/", Events: events,
		Calls: []Call{
			{Request: submission, Response: &pb.SubmitResponse{Header: &pb.ResponseHeader{Revision: 11}}},
			{Request: &pb.CompleteRequest{Token: 14}, Response: &pb.CompleteResponse{}},
			{Request: &pb.ArriveRequest{Participant: []byte("a")}},
			{Request: &pb.ArriveRequest{Participant: []byte("b")}},
			{Request: &pb.ArriveRequest{Participant: []byte("c")}, Response: &pb.ArriveResponse{IsOpen: true}},
			{Request: &pb.AddRequest{Delta: 5}, Response: &pb.AddResponse{Value: 5}},
			{
				Request:  &pb.WaitRequest{Key: []byte("/lock1/3"), Token: 4},
				Response: &pb.WaitResponse{Header: &pb.ResponseHeader{Revision: 6}},
			},
		},
		Holds: []Hold{
			{Token: 2, Start: 2, End: 5}, {Token: 3, Start: 3, End: 9}, {Token: 4, Start: 6, End: 9},
			{Token: 12, Start: 12, End: 13},
		},
	}
}

// findEvent returns the event of key at revision.
func (r *Record) findEvent(revision int64, key string) *Event {
	return &r.Events[slices.IndexFunc(r.Events, func(e Event) bool { return e.Revision == revision && e.Key == key })]
}

func (r *Record) deleteEvent(revision int64, key string) {
	r.Events = slices.DeleteFunc(r.Events, func(e Event) bool { return e.Revision == revision && e.Key == key })
}

func listPrimitiveViolations(record *Record) (violations []string) {
	CheckPrimitives(record, func(checkerName, format string, arguments ...any) {
		violations = append(violations, checkerName+": "+fmt.Sprintf(format, arguments...))
	})
	return violations
}

func TestValidRecordOfPrimitivesPasses(t *testing.T) {
	if violations := listPrimitiveViolations(buildPrimitiveRecord(t)); len(violations) > 0 {
		t.Errorf("violations are %q, expected none", violations)
	}
}

func TestEachCheckerOfPrimitivesDetectsItsViolations(t *testing.T) {
	cases := []struct {
		checkerName string
		// expectedText is a part of the description.
		expectedText string
		corrupt      func(*Record)
	}{
		{checkerCapacity, "3 holders at revision 4", func(r *Record) {
			r.findEvent(4, "/lock1/3").State = stateGranted
		}},
		{checkerCapacity, "2 holders at revision 3", func(r *Record) {
			r.findEvent(3, "/lock1/2").Value = "exclusive"
		}},
		{checkerCapacity, "at its start", func(r *Record) { r.Holds[2].Start = 4 }},
		{checkerExclusion, "without notice", func(r *Record) { r.Holds[0].End = 6 }},
		{checkerExclusion, "at no revision", func(r *Record) { r.Holds[0].Token = 5 }},
		{checkerExclusion, "beside a try-lock", func(r *Record) {
			r.appendEvent("/lock1", "", 0)
			r.appendEvent("/lock1/9", "", stateGranted)
		}},
		{checkerFencing, "no holder", func(r *Record) { r.findEvent(8, "/lock1.fenced").Value = "2" }},
		{checkerArrivalOrder, "has passed", func(r *Record) {
			r.appendEvent("/lock1/8", "exclusive", stateWaiting)
			r.appendEvent("/lock1/9", FormatOwner("client", 1), stateGranted)
		}},
		{checkerArrivalOrder, "granted before", func(r *Record) {
			r.findEvent(4, "/lock1/3").Key = "/lock1/any-00/3"
		}},
		{checkerArrivalOrder, "claimed before", func(r *Record) {
			*r.findEvent(8, "/lock1.fenced") = Event{Revision: 8, Key: "/queue/items/older", Token: 8}
		}},
		{checkerGrants, "grant is due", func(r *Record) { r.deleteEvent(6, "/lock1/3") }},
		{checkerGroups, "one group", func(r *Record) { r.findEvent(2, "/lock2/1").State = stateWaiting }},
		{checkerGroups, "one group", func(r *Record) { r.deleteEvent(5, "/lock2/1") }},
		{checkerAnyLock, "no free name", func(r *Record) { r.findEvent(7, anyWaiterKey).Value = "/lock1" }},
		{checkerAnyLock, "has 2 contenders", func(r *Record) { r.findEvent(4, "/lock1/3").Key = "/lock3/3" }},
		{checkerOrphans, "exists at the end", func(r *Record) { r.deleteEvent(9, "/lock1/2") }},
		{checkerJobs, "was lost", func(r *Record) { r.deleteEvent(15, "/results/x") }},
		{checkerJobs, "intact claim", func(r *Record) { r.findEvent(15, "/results/x").Value = "12" }},
		{checkerJobs, "without the removal", func(r *Record) { r.appendEvent("/results/x", "14", 0) }},
		{checkerJobs, "cannot follow", func(r *Record) { r.appendEvent("/queue/items/x", "data", 0) }},
		{checkerJobs, "without attempts", func(r *Record) { r.findEvent(15, "/results/x").Key = "/queue/dead/x" }},
		{checkerJobs, "neither completed", func(r *Record) { r.appendEvent("/queue/items/y", "data", 0) }},
		{checkerJobs, "was added at", func(r *Record) { r.Calls[0].Request.(*pb.SubmitRequest).Items[0].Id = nil }},
		{checkerJobs, "was completed at", func(r *Record) {
			r.Calls[1] = Call{Request: r.Calls[1].Request, IsRefused: true}
		}},
		{checkerClaims, "attempt 2 cannot follow", func(r *Record) { r.deleteEvent(13, "/queue/5") }},
		{checkerClaims, "attempt 1 cannot follow", func(r *Record) {
			r.findEvent(14, "/queue/6").Value = encodeJob(t, 1)
		}},
		{checkerClaims, "attempt 1 cannot follow the claim", func(r *Record) {
			r.findEvent(14, "/queue/6").Value = encodeJob(t, 1)
			for _, hold := range r.Holds {
				r.WorkerStops = append(r.WorkerStops, WorkerStop{Token: hold.Token, Time: time.Hour})
			}
		}},
		{checkerClaims, "no item of its queue", func(r *Record) { r.findEvent(11, "/queue/items/x").Value = "other" }},
		{checkerBarrier, "deletions cannot follow", func(r *Record) { r.Calls[4].Request = r.Calls[2].Request }},
		{checkerBarrier, "cannot follow", func(r *Record) { r.appendEvent("/round/open", "0", 0) }},
		{checkerBarrier, "before its generation", func(r *Record) {
			r.Calls[4].Request = &pb.ArriveRequest{Generation: 1}
		}},
		{checkerCounter, "no pending call", func(r *Record) { r.appendEvent("/sum", "10", 0) }},
		{checkerCounter, "has the event", func(r *Record) { r.Calls[5].Response = &pb.AddResponse{Value: 6} }},
		{checkerCounter, "has the event", func(r *Record) { r.deleteEvent(19, "/sum") }},
		{checkerResponses, "does not match", func(r *Record) { r.Calls[6].setRevision(5) }},
	}
	for _, c := range cases {
		t.Run(c.checkerName+"/"+c.expectedText, func(t *testing.T) {
			record := buildPrimitiveRecord(t)
			c.corrupt(record)
			violations := listPrimitiveViolations(record)
			if !slices.ContainsFunc(violations, func(violation string) bool {
				return strings.HasPrefix(violation, c.checkerName) && strings.Contains(violation, c.expectedText)
			}) {
				t.Errorf("violations are %q, expected one of %s with %q", violations, c.checkerName, c.expectedText)
			}
		})
	}
}
