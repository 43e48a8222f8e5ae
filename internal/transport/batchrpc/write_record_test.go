package batchrpc

import (
	"context"
	"testing"
	"time"

	"quorate/internal/transport/reactor"
	"quorate/internal/transport/rpc"
)

// recordedProcess is a Session with its WriteRecord, its requests and its latest timer.
type recordedProcess struct {
	*Session
	record     WriteRecord
	flushQueue *rpc.FlushQueue
	sent       []Exchange
	timer      rpc.Flusher
}

func startRecordedProcess(pending PendingWrites) *recordedProcess {
	p := new(recordedProcess)
	simulation := reactor.Simulation{ReadClock: func() time.Duration { return 0 }, PostTask: func(_ time.Duration, task rpc.Flusher) { p.timer = task }}
	p.flushQueue = simulation.NewFlushQueue()
	p.Session = NewSession(SessionEnvironment{Send: func(_ *rpc.FlushQueue, next Exchange) { p.sent = append(p.sent, next) }, GenerateSecret: func() uint64 { return 7 }})
	p.AwaitPredecessor()
	p.record.StoreWrites(pending)
	p.InheritWrites(p.flushQueue, &p.record, pending, true)
	return p
}

type takeoverHandler struct{ ignoringHandler }

func (*takeoverHandler) CheckAfterTakeover() error { return context.Canceled }

func (p *recordedProcess) startPuts(putCount int) {
	for range putCount {
		p.StartWrite(p.flushQueue, Request{Kind: KindPut, Caller: &Caller{}}, new(takeoverHandler))
	}
}

func (p *recordedProcess) answerLastRequest(response Response) {
	last := p.sent[len(p.sent)-1]
	p.sent = nil
	last.HandleResponse(p.flushQueue, &response)
}

func TestNextProcessUsesUpNumbersOfPendingWrites(t *testing.T) {
	const putCount = maxMessageRequests + 3
	former := startRecordedProcess(PendingWrites{})
	former.startPuts(putCount)
	former.answerLastRequest(Response{Form: FormMessage, Body: []byte{5}})
	former.sent[0].HandleResponse(former.flushQueue, &Response{Form: FormMessage})
	pending := former.record.TakeOver()
	if expected := (PendingWrites{SessionID: 5, Secret: 7, FirstSequence: 1, EndSequence: putCount}); pending != expected {
		t.Fatalf("the pending writes are %+v, expected %+v", pending, expected)
	}
	if former.startPuts(1); former.sent[putCount].GetRequest().Kind != KindNoOp {
		t.Error("the former process has sent a write that the next process does not know")
	}
	next := startRecordedProcess(pending)
	next.startPuts(1)
	for index, step := range []struct {
		firstSequence uint64
		count         int
		form          Form
	}{{1, maxMessageRequests, FormRetry}, {1, maxMessageRequests, FormMessage}, {putCount - 2, 2, FormMessage}} {
		if first := next.sent[0].GetRequest(); first.Kind != KindNoOp || first.Number.Sequence != step.firstSequence || len(next.sent) != step.count {
			t.Fatalf("step %d sent %d requests from %+v on, expected %d no-ops from sequence %d on", index, len(next.sent), first, step.count, step.firstSequence)
		}
		if inherited := next.record.TakeOver(); inherited != pending {
			t.Fatalf("at step %d a third process would inherit %+v, expected %+v", index, inherited, pending)
		}
		if next.answerLastRequest(Response{Form: step.form}); step.form == FormRetry {
			next.timer.RunFlush(next.flushQueue)
		}
	}
	if len(next.sent) != 1 || next.sent[0].GetRequest().Kind != KindRegister {
		t.Errorf("%d requests follow the no-ops, expected a registration", len(next.sent))
	}
}

func TestNextProcessWaitsOnlyForPendingUnnumberedWrite(t *testing.T) {
	next := startRecordedProcess(PendingWrites{HasUnnumbered: true})
	if !next.HasUnsettledWrite() {
		t.Fatal("a read may be sent while the unnumbered write of the former process can take effect")
	}
	next.timer.RunFlush(next.flushQueue)
	if next.HasUnsettledWrite() || startRecordedProcess(next.record.TakeOver()).HasUnsettledWrite() {
		t.Error("reads wait although no write can take effect")
	}
}
