package sessionsim

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"quorate/internal/state/auth"
	"quorate/internal/state/fsm"
	"quorate/internal/state/session"
	"quorate/internal/testutil"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/reactor"
	"quorate/internal/transport/rpc"
	"quorate/internal/transport/wire"
)

var seedCount = flag.Uint64("seeds", 300, "number of seeds")

const stepCount = 1500

// Every write puts its own index into this key, so that the key's history is the order of execution.
var registerKey = []byte("register")

// call is a client's write, and what became of it.
type call struct {
	simulation *simulation
	index      int
	process    *process
	write      rpc.Canceler
	// revision is 0 until the write is executed. previousValue is the register's value before that.
	revision      int64
	previousValue string
	// isFinal is set once the client has been told that the write was refused, or has read after canceling it.
	isCanceled, isAnswered, isFinal bool
	// mayBeUnknown is set by the faults after which the proxy cannot learn the outcome.
	mayBeUnknown bool
}

// process is one run of the proxy.
type process struct {
	session  *batchrpc.Session
	isKilled bool
}

// transmission is one copy of a request.
type transmission struct {
	process  *process
	exchange batchrpc.Exchange
	// request is nil until the copy leaves the proxy, and response is nil until it is applied.
	request  *batchrpc.Request
	response *batchrpc.Response
	// isAnswered without a response is a copy on a frozen replica.
	isAnswered bool
}

type simulation struct {
	t        *testing.T
	seed     uint64
	random   *rand.Rand
	batch    rpc.Batch
	machines []*fsm.Machine
	logIndex uint64
	logTime  time.Duration

	process       *process
	calls         []*call
	transmissions []*transmission
	timers        []func()
	// lastExecuted is the call of the register's value, or nil.
	lastExecuted *call
}

func newSimulation(t *testing.T, seed uint64) *simulation {
	s := &simulation{t: t, seed: seed, random: rand.New(rand.NewPCG(seed, 0)), machines: []*fsm.Machine{fsm.New(), fsm.New()}}
	for _, machine := range s.machines {
		machine.RaiseVersion(fsm.Version2)
	}
	s.startProcess()
	return s
}

func TestExpiryOfIdleSessionFailsNoWrite(t *testing.T) {
	s := newSimulation(t, 0)
	for range 3 {
		s.startCall()
		s.startCall()
		s.checkLiveness()
		s.logTime += 2 * session.IdleTimeout
	}
	for _, c := range s.calls {
		if c.revision == 0 {
			t.Errorf("write %d was not executed", c.index)
		}
	}
}

func TestRandomSeeds(t *testing.T) {
	var callCount, executedCount int
	for seed := range *seedCount {
		s := newSimulation(t, seed)
		for range stepCount {
			s.runRandomStep()
			s.batch.Flush()
		}
		s.checkLiveness()
		callCount, executedCount = callCount+len(s.calls), executedCount+int(s.machines[0].GetStore().GetRevision()-1)
	}
	if t.Logf("%d of %d writes were executed", executedCount, callCount); executedCount < callCount/4 {
		t.Error("the faults leave too few writes to check")
	}
}

func (s *simulation) failTest(format string, arguments ...any) {
	s.t.Helper()
	s.t.Fatalf("seed %d: %s", s.seed, fmt.Sprintf(format, arguments...))
}

func (s *simulation) runRandomStep() {
	switch draw := s.random.IntN(1000); {
	case draw < 80:
		s.startCall()
	case draw < 90:
		s.cancelCall()
	case draw < 130:
		s.runTimer()
	case draw < 132:
		s.process.isKilled = true
		s.startProcess()
	case draw < 135:
		s.logTime += 2 * session.IdleTimeout
		s.allowUnknownOutcomes()
	case draw < 136:
		s.allowUnknownOutcomes()
		s.process.session.FailCalls(&s.batch, rpctypes.ErrGRPCTimeout)
	case draw < 138:
		testutil.RequireNoError(s.t, s.machines[1].Restore(s.machines[0].Capture().BuildImage()))
	case len(s.transmissions) == 0:
	case draw < 150:
		s.loseConnection()
	case draw < 190:
		s.advanceTransmission(s.random.IntN(len(s.transmissions)), true)
	default:
		// Connections keep their order, and frozen replicas stay frozen for a while.
		if index := slices.IndexFunc(s.transmissions, func(sent *transmission) bool { return !sent.isAnswered && !sent.process.isKilled }); index >= 0 {
			s.advanceTransmission(index, true)
		}
	}
}

func (s *simulation) startProcess() {
	started := new(process)
	s.batch = *(&reactor.Simulation{ReadClock: func() time.Duration { return 0 }, PostTask: func(_ time.Duration, task rpc.Flusher) {
		s.timers = append(s.timers, func() {
			if !started.isKilled {
				task.FlushBatch(&s.batch)
			}
		})
	}}).NewBatch()
	started.session = batchrpc.NewSession(batchrpc.SessionEnvironment{
		Send: func(_ *rpc.Batch, exchange batchrpc.Exchange) {
			s.transmissions = append(s.transmissions, &transmission{process: started, exchange: exchange})
		},
		GenerateSecret: s.random.Uint64,
	})
	s.process = started
}

func (s *simulation) runTimer() {
	if len(s.timers) > 0 {
		task := s.timers[0]
		s.timers = s.timers[1:]
		task()
	}
}

func (s *simulation) startCall() {
	c := &call{simulation: s, index: len(s.calls), process: s.process}
	s.calls = append(s.calls, c)
	body := testutil.RequireResult(proto.Marshal(&pb.PutRequest{Key: registerKey, Value: []byte(strconv.Itoa(c.index)), PrevKv: true}))(s.t)
	request := batchrpc.Request{Kind: batchrpc.KindPut, Caller: &batchrpc.Caller{}, Body: body}
	s.process.session.StartWrite(&s.batch, request, c)
}

func (c *call) NotifyAbandoned(canceler rpc.Canceler) { c.write = canceler }

func (*call) AwaitsOutcome() bool { return false }

// cancelCall is a client that gives up on a write, and then reads to learn its outcome.
func (s *simulation) cancelCall() {
	if len(s.calls) == 0 {
		return
	}
	c := s.calls[len(s.calls)-1-s.random.IntN(min(len(s.calls), 3))]
	if c.isAnswered || c.isCanceled || c.process.isKilled {
		return
	}
	c.isCanceled = true
	c.write.Cancel()
	if read := (readAfterCancellation{call: c}); !s.process.session.DeferRead(read) {
		read.FlushBatch(nil)
	}
}

type readAfterCancellation struct {
	batchrpc.Exchange
	call *call
}

func (r readAfterCancellation) FlushBatch(*rpc.Batch) { r.call.isFinal = true }

func (readAfterCancellation) HandleResponse(*rpc.Batch, *batchrpc.Response) {}

func (s *simulation) allowUnknownOutcomes() {
	for _, c := range s.calls {
		c.mayBeUnknown = true
	}
}

// loseConnection tells the proxy that no copy in flight has a known outcome. Those that it has sent can still be applied.
func (s *simulation) loseConnection() {
	for _, sent := range slices.Clone(s.transmissions) {
		s.answerTransmission(sent, &batchrpc.Response{Form: batchrpc.FormRetry})
	}
	s.transmissions = slices.DeleteFunc(s.transmissions, func(sent *transmission) bool { return sent.isAnswered && sent.request == nil })
}

func (s *simulation) answerTransmission(sent *transmission, response *batchrpc.Response) {
	if !sent.isAnswered && !sent.process.isKilled {
		sent.isAnswered = true
		sent.exchange.HandleResponse(&s.batch, response)
	}
}

func (s *simulation) advanceTransmission(index int, mayRefuse bool) {
	switch sent := s.transmissions[index]; {
	case sent.request == nil:
		sent.request = new(sent.exchange.GetRequest())
		var request pb.PutRequest
		if sent.request.Kind == batchrpc.KindPut && proto.Unmarshal(sent.request.Body, &request) == nil && s.findCall(request.Value).isCanceled {
			s.failTest("write %s was sent after its cancellation", request.Value)
		}
	case sent.response == nil:
		sent.response = s.applyRequest(sent.request, mayRefuse && s.random.IntN(10) == 0)
	default:
		s.transmissions = slices.Delete(s.transmissions, index, index+1)
		s.answerTransmission(sent, sent.response)
	}
}

func (s *simulation) findCall(value []byte) *call {
	return s.calls[testutil.RequireResult(strconv.Atoi(string(value)))(s.t)]
}

// applyRequest commits request on all replicas, and returns the response of a random one.
func (s *simulation) applyRequest(request *batchrpc.Request, isRefused bool) *batchrpc.Response {
	command := fsm.AppendCommand(fsm.AppendWriteNumber(nil, request.Number), fsm.KindPut, auth.Identity{}, request.Body)
	if request.Kind == batchrpc.KindRegister {
		command = fsm.AppendCommand(nil, fsm.KindRegisterSession, auth.Identity{}, request.Body)
	} else if request.Kind == batchrpc.KindNoOp || isRefused {
		refusal := wire.AppendStatus(nil, rpctypes.ErrGRPCRequestTooManyRequests)
		command = fsm.AppendCommand(fsm.AppendWriteNumber(nil, request.Number), fsm.KindRefusal, auth.Identity{}, refusal)
	}
	var result fsm.Result
	s.logIndex++
	results := make([]*fsm.Result, len(s.machines))
	results[s.random.IntN(len(results))] = &result
	for index, machine := range s.machines {
		machine.BeginEntry(s.logIndex, 1, s.logTime)
		machine.Apply(command, results[index])
	}
	s.checkExecution()
	switch {
	case errors.Is(result.Err, fsm.ErrUnknownSession):
		s.allowUnknownOutcomes()
		return &batchrpc.Response{Form: batchrpc.FormUnknownSession}
	case errors.Is(result.Err, fsm.ErrSequenceGap):
		return &batchrpc.Response{Form: batchrpc.FormRetry}
	case result.Err != nil:
		return new(batchrpc.NewErrorResponse(result.Err))
	}
	return &batchrpc.Response{Form: batchrpc.FormMessage, Header: wire.Header{Revision: result.Revision}, Body: slices.Clone(result.Response)}
}

func (s *simulation) checkExecution() {
	if s.machines[0].GetHash() != s.machines[1].GetHash() {
		s.failTest("the replicas differ at index %d", s.logIndex)
	}
	current, isFound, _ := s.machines[0].GetStore().GetLatest(registerKey)
	previous := s.lastExecuted
	if !isFound || (previous != nil && previous.revision == current.ModRevision) {
		return
	}
	c := s.findCall(current.Value)
	switch {
	case c.revision != 0:
		s.failTest("write %d was executed twice", c.index)
	case c.isFinal:
		s.failTest("write %d was executed after its client had learned otherwise", c.index)
	case previous != nil && previous.index > c.index:
		s.failTest("write %d was executed after write %d", c.index, previous.index)
	case previous != nil:
		c.previousValue = strconv.Itoa(previous.index)
	}
	c.revision, s.lastExecuted = current.ModRevision, c
}

func (c *call) HandleResponse(_ *rpc.Batch, response *batchrpc.Response) {
	s := c.simulation
	if c.isAnswered {
		s.failTest("write %d was answered twice", c.index)
	}
	c.isAnswered = true
	switch {
	case response.Form == batchrpc.FormMessage:
		var put pb.PutResponse
		testutil.RequireNoError(s.t, proto.Unmarshal(response.AppendMessage(nil, nil), &put))
		if put.Header.Revision != c.revision || string(put.PrevKv.GetValue()) != c.previousValue {
			s.failTest("write %d has the response %v, expected revision %d and previous value %q", c.index, &put, c.revision, c.previousValue)
		}
	case status.Code(response.GetError()) != codes.Unavailable:
		if c.isFinal = true; c.revision != 0 {
			s.failTest("write %d was executed, but failed with %v", c.index, response.GetError())
		}
	case !c.mayBeUnknown:
		s.failTest("write %d failed with %v, although its session exists", c.index, response.GetError())
	}
}

// checkLiveness ends the faults, and expects an answer to every write of the running proxy.
func (s *simulation) checkLiveness() {
	for stepIndex := 0; len(s.transmissions)+len(s.timers) > 0; stepIndex++ {
		if stepIndex == 100*stepCount {
			s.failTest("the proxy keeps sending without faults")
		}
		if len(s.transmissions) > 0 {
			s.advanceTransmission(0, false)
		} else {
			s.runTimer()
		}
		s.batch.Flush()
	}
	for _, c := range s.calls {
		if !c.isAnswered && !c.process.isKilled {
			s.failTest("write %d was never answered", c.index)
		}
	}
}
