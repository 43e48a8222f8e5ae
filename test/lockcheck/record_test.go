package lockcheck

import (
	"fmt"
	"slices"
	"testing"

	pb "quorate/api/coordinationpb"
)

// buildValidRecord has a holder that is marked and deleted, and its successor.
func buildValidRecord() *Record {
	const name, first, second = "/lock1", "/lock1/1", "/lock1/2"
	return &Record{
		Names: "/",
		Events: []Event{
			{Key: first, Value: "first", Revision: 2, Token: 2, Lease: 1, State: stateGranted},
			{Key: second, Value: "second", Revision: 3, Token: 3, Lease: 2, State: stateWaiting},
			{Key: name + fencedSuffix, Value: "2", Revision: 4, Token: 4},
			{Key: first, Value: "first", Revision: 5, Token: 2, Lease: 1, State: stateBroken},
			{Key: first, Revision: 6, Time: 50},
			{Key: second, Value: "second", Revision: 7, Token: 3, Lease: 2, State: stateGranted},
			{Key: "/never-released/3", Revision: 8, Token: 8, Lease: 3},
		},
		Calls: []Call{
			{
				Request: &pb.AcquireRequest{Name: []byte(name), Lease: 2, Value: []byte("second")},
				Start:   10, End: 11,
			},
			{
				Request:  &pb.RaiseEpochRequest{Lease: 2, Epoch: 1},
				Response: &pb.RaiseEpochResponse{Header: &pb.ResponseHeader{Revision: 3}, Epoch: 1},
				Start:    20, End: 21,
			},
			{
				Request:  &pb.RenewRequest{Lease: 1},
				Response: &pb.RenewResponse{Header: &pb.ResponseHeader{Revision: 5}, Lease: 1, TtlSeconds: 2, LossRevision: 5},
				Start:    30, End: 31,
			},
			{
				Request: &pb.WaitRequest{Key: []byte(first), Token: 2}, Reason: pb.Failure_REASON_CONTENDER_LOST,
				Start: 32, End: 33,
			},
			{
				Request:  &pb.WaitRequest{Key: []byte(second), Token: 3},
				Response: &pb.WaitResponse{Header: &pb.ResponseHeader{Revision: 7}},
				Start:    40, End: 60,
			},
		},
		Holds: []Hold{
			{Name: name, Form: FormCoordination, Token: 2, Start: 1, End: 50},
			{Name: name, Form: FormCoordination, Token: 3, Start: 60, End: 70},
		},
	}
}

func listViolations(record *Record) (checkerNames, descriptions []string) {
	CheckRecord(record, func(checkerName, format string, arguments ...any) {
		checkerNames = append(checkerNames, checkerName)
		descriptions = append(descriptions, fmt.Sprintf(format, arguments...))
	})
	return checkerNames, descriptions
}

func TestValidRecordPasses(t *testing.T) {
	if _, descriptions := listViolations(buildValidRecord()); len(descriptions) > 0 {
		t.Errorf("violations are %q, expected none", descriptions)
	}
}

func (r *Record) appendEvent(key, value string, state pb.ContenderState) {
	revision := r.Events[len(r.Events)-1].Revision + 1
	r.Events = append(r.Events, Event{Key: key, Value: value, Revision: revision, Token: revision, Lease: 9, State: state})
}

func (c *Call) setRevision(revision int64) {
	c.Response.(interface{ GetHeader() *pb.ResponseHeader }).GetHeader().Revision = revision
}

func TestEachCheckerDetectsItsViolations(t *testing.T) {
	cases := []struct {
		checkerName string
		name        string
		corrupt     func(*Record)
	}{
		{checkerExclusion, "second grant", func(r *Record) { r.appendEvent("/lock1/9", "third", stateGranted) }},
		{checkerExclusion, "try-lock beside a holder", func(r *Record) { r.appendEvent("/lock1", "", 0) }},
		{checkerExclusion, "overlap in time", func(r *Record) { r.Holds[1].Start = 49 }},
		{checkerExclusion, "deletion before the deadline", func(r *Record) { r.Events[4].Time = 49 }},
		{checkerExclusion, "hold without a grant", func(r *Record) { r.Holds[1].Token = 4 }},
		{checkerFencing, "token does not grow", func(r *Record) { r.Holds[1].Token = 2 }},
		{checkerFencing, "write of a waiter", func(r *Record) { r.Events[2].Value = "3" }},
		{checkerArrivalOrder, "grant behind a waiter", func(r *Record) {
			r.appendEvent("/lock2", "", 0)
			r.appendEvent("/lock2/8", "third", stateWaiting)
			r.appendEvent("/lock2/9", "", stateGranted)
		}},
		{checkerArrivalOrder, "try-lock passes a waiter", func(r *Record) {
			r.appendEvent("/lock2/8", "", 0)
			r.appendEvent("/lock2/9", "third", stateWaiting)
			r.appendEvent("/lock2", "", 0)
		}},
		{checkerGrants, "no grant at the end", func(r *Record) { r.Events = r.Events[:5] }},
		{checkerGrants, "late grant", func(r *Record) { r.Events[5], r.Events[6] = r.Events[6], r.Events[5] }},
		{checkerGrants, "grant changes the value", func(r *Record) { r.Events[5].Value = "other" }},
		{checkerOrphans, "Acquire after RaiseEpoch", func(r *Record) { r.Calls[1].setRevision(2) }},
		{checkerOrphans, "failed Acquire", func(r *Record) { r.Calls[0].Reason = pb.Failure_REASON_STALE_EPOCH }},
		{checkerOrphans, "repeated Acquire", func(r *Record) { r.appendEvent("/lock1/9", "second", stateWaiting) }},
		{checkerOrphans, "guard without a holder", func(r *Record) { r.appendEvent("/lock2", "/lock2/9", 0) }},
		{checkerOrphans, "canceled call", func(r *Record) { r.appendEvent("/never-released/9", "", stateWaiting) }},
		{checkerResponses, "Wait before the grant", func(r *Record) { r.Calls[4].setRevision(6) }},
		{checkerResponses, "revision against real time", func(r *Record) { r.Calls[1].setRevision(6) }},
		{checkerResponses, "false loss", func(r *Record) { r.Calls[3].Request = r.Calls[4].Request }},
		{checkerLossRevision, "unreported mark", func(r *Record) {
			r.Calls[2].Response.(*pb.RenewResponse).LossRevision = 4
		}},
	}
	for _, c := range cases {
		t.Run(c.checkerName+"/"+c.name, func(t *testing.T) {
			record := buildValidRecord()
			c.corrupt(record)
			if checkerNames, descriptions := listViolations(record); !slices.Contains(checkerNames, c.checkerName) {
				t.Errorf("violations are %q, expected one of %s", descriptions, c.checkerName)
			}
		})
	}
}
