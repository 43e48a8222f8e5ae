package fsm

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"quorate/api/coordinationpb"
	"quorate/internal/state/auth"
	"quorate/internal/state/command"
	"quorate/internal/state/mvcc"
	"quorate/internal/state/quota"
	"quorate/internal/wire"
)

func buildArrive(generation uint64, participant string, participantCount int64) *coordinationpb.ArriveRequest {
	return &coordinationpb.ArriveRequest{
		Name: []byte("b"), Generation: generation, Participant: []byte(participant), ParticipantCount: participantCount,
	}
}

func buildAdd(key string, delta int64) *coordinationpb.AddRequest {
	return &coordinationpb.AddRequest{Key: []byte(key), Delta: delta}
}

func (m *testMachine) setPrefixLimit(prefix string, limitBytes int64) {
	m.Apply(BuildQuotaCommand(m.caller, quota.Limit{Prefix: []byte(prefix), LimitBytes: limitBytes}), nil)
	for m.quotas.IsCounting() {
		m.setLogTime(m.GetLogTime() + countStepInterval)
	}
}

func TestAddKeepsTheLeaseAndRefusesInvalidNumbers(t *testing.T) {
	m := newLockMachine(t)
	addDelta := func(key string, delta int64) int64 {
		return decodeResponse[coordinationpb.AddResponse](t, m.applyRequest(buildAdd(key, delta))).Value
	}
	requireEqual(t, "the first sum", addDelta("absent", math.MinInt64), math.MinInt64)
	m.requireFailure(buildAdd("absent", -1), coordinationpb.Failure_REASON_INVALID_COUNTER)
	m.applyRequest(&pb.PutRequest{Key: []byte("leased"), Value: []byte("41"), Lease: 1})
	requireEqual(t, "the sum", addDelta("leased", 1), 42)
	requireEqual(t, "the value", string(m.readRecord("leased").Value), "42")
	requireEqual(t, "the lease", m.readRecord("leased").Lease, 1)
	m.requireFailure(buildAdd("leased", math.MaxInt64), coordinationpb.Failure_REASON_INVALID_COUNTER)
	for _, value := range []string{"", "1.5", "1\n", "0x1", "1_0", "9223372036854775808"} {
		m.applyRequest(&pb.PutRequest{Key: []byte("text"), Value: []byte(value)})
		m.requireFailure(buildAdd("text", 0), coordinationpb.Failure_REASON_INVALID_COUNTER)
	}
}

func TestBarrierOpensInOneRevisionDespiteAFullQuota(t *testing.T) {
	m := newLockMachine(t)
	m.requireEvents(buildArrive(0, "x", 3), "1:put b/arrived/0/ 1:put b/arrived/0/x")
	m.requireEvents(buildArrive(0, "x", 3), "")
	m.requireEvents(buildArrive(0, "y", 3), "1:put b/arrived/0/ 1:put b/arrived/0/y")
	m.setPrefixLimit("b/", 1)
	m.requireEvents(buildArrive(0, "z", 3),
		"1:put b/open 1:delete b/arrived/0/ 1:delete b/arrived/0/x 1:delete b/arrived/0/y")
	var result Result
	m.Apply(m.buildCommand(buildArrive(1, "x", 3)), &result)
	requireEqual(t, "the success of an arrival above the quota", result.Err == nil, false)
	m.setPrefixLimit("b/", 1<<20)
	m.applyRequest(buildPut("b/open", 0))
	m.requireFailure(buildArrive(1, "x", 3), coordinationpb.Failure_REASON_INVALID_COUNTER)
}

func TestDeletedArrivalDoesNotCountTowardTheOpening(t *testing.T) {
	m := newLockMachine(t)
	m.applyRequest(buildArrive(0, "x", 2))
	m.applyRequest(buildDelete("b/arrived/0/x", ""))
	m.applyRequest(buildArrive(0, "x", 2))
	m.requireAbsent("b/open")
	m.applyRequest(buildPut("b/arrived/0/", 0))
	m.applyRequest(buildArrive(0, "y", 2))
	requireEqual(t, "the value of b/open", string(m.readRecord("b/open").Value), "1")
}

func TestPrimitivesRefuseInvalidRequestsAndCallers(t *testing.T) {
	m := newLockMachine(t)
	m.requireRefusal(buildAdd("", 1), command.NewMissingFieldError("key"))
	m.requireRefusal(buildArrive(0, "", 1), command.NewMissingFieldError("participant"))
	for _, request := range []*coordinationpb.ArriveRequest{
		buildArrive(0, "x", 0), buildArrive(0, string(make([]byte, maxIdentifierBytes+1)), 1),
	} {
		_, err := m.PrepareCoordination(command.KindArrive, marshalMessage(t, request))
		requireEqual(t, "the success of an invalid request", err == nil, false)
	}
	m.enableAuth()
	m.caller = auth.Identity{Name: "alice"}
	m.applyRequest(buildAdd("a", 1))
	m.requireRefusal(buildAdd("w", 1), rpctypes.ErrGRPCPermissionDenied)
	m.requireRefusal(buildArrive(0, "x", 1), rpctypes.ErrGRPCPermissionDenied)
}

// barrierReference is the barrier b, and the counter c.
type barrierReference struct {
	openCount        uint64
	participants     map[string]bool
	participantCount int64
	counter          int64
}

func (r *barrierReference) applyArrive(request *coordinationpb.ArriveRequest) string {
	switch {
	case request.Generation < r.openCount:
		return "true 0"
	case request.Generation > r.openCount:
		return coordinationpb.Failure_REASON_GENERATION_AHEAD.String()
	case len(r.participants) > 0 && r.participantCount != request.ParticipantCount:
		return coordinationpb.Failure_REASON_DEFINITION_MISMATCH.String()
	}
	r.participants[string(request.Participant)] = true
	r.participantCount = request.ParticipantCount
	if int64(len(r.participants)) < r.participantCount {
		return fmt.Sprint("false ", len(r.participants))
	}
	clear(r.participants)
	r.openCount++
	return "true 0"
}

// Arrivals are repeated, late and early. One replica leaves each opening's deletion pending, and one restarts.
func TestRandomArrivalsAndAdditionsMatchTheReference(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	replicas := newReplicaPair(t)
	reference := barrierReference{participants: map[string]bool{}}
	var openingCount uint64
	for range 10_000 {
		switch choice := random.IntN(200); {
		case choice == 0:
			replicas.applyRequest(buildDelete("b/", "b0"))
			openingCount += reference.openCount
			reference.openCount = 0
			clear(reference.participants)
		case choice < 20:
			delta := random.Int64N(200) - 100
			reference.counter += delta
			result := replicas.applyRequest(buildAdd("c", delta))
			response := decodeResponse[coordinationpb.AddResponse](t, result.Response)
			requireEqual(t, "the counter", response.Value, reference.counter)
		default:
			generation := []uint64{max(reference.openCount, 1) - 1, reference.openCount + 1, reference.openCount}
			request := buildArrive(generation[min(random.IntN(10), 2)], strconv.Itoa(random.IntN(8)),
				[]int64{1, 2, 6}[min(random.IntN(12), 2)])
			result := replicas.applyRequest(request)
			response := decodeResponse[coordinationpb.ArriveResponse](t, result.Response)
			actual := fmt.Sprint(response.IsOpen, " ", response.ArrivedCount)
			if result.Err != nil {
				actual = coordinationpb.GetFailure(result.Err).GetReason().String()
			}
			requireEqual(t, fmt.Sprint("the outcome of ", request), actual, reference.applyArrive(request))
		}
		keyCount := replicas.slow.store.Begin().Count([]byte("b/arrived/"), []byte("b/arrived0"))
		requireEqual(t, "the number of arrival keys", max(keyCount-1, 0), int64(len(reference.participants)))
		replicas.disturbReplicas(random)
	}
	requireEqual(t, "whether 100 generations opened", openingCount >= 100, true)
}

// replicaPair applies one log to two machines. The deletions of slow stay pending, and restarting is often replaced
// by its own snapshot.
type replicaPair struct {
	slow       *testMachine
	restarting *testMachine
}

func newReplicaPair(t *testing.T) *replicaPair {
	pair := &replicaPair{&testMachine{Machine: NewWithStore(mvcc.NewForSimulation()), t: t}, newTestMachine(t)}
	pair.slow.RaiseVersion(VersionCoordination)
	pair.restarting.RaiseVersion(VersionCoordination)
	return pair
}

func formatResult(result *Result) string {
	return fmt.Sprintf("%v %d %x", result.Err, result.Revision, result.Response)
}

// applyRequest returns the result of request, which must be the same on both replicas.
func (p *replicaPair) applyRequest(request proto.Message) Result {
	var result, other Result
	p.slow.Apply(p.slow.buildCommand(request), &result)
	p.restarting.Apply(p.slow.buildCommand(request), &other)
	requireEqual(p.slow.t, "the result on the second replica",
		formatResult(&other),
		formatResult(&result))
	return result
}

// disturbReplicas compares the replicas, and sometimes restarts one or continues the deletions of the other.
func (p *replicaPair) disturbReplicas(random *rand.Rand) {
	t := p.slow.t
	switch random.IntN(60) {
	case 0:
		p.restarting = p.restarting.restoreCopy()
		p.restarting.executor.header = p.slow.executor.header
	case 1:
		p.slow.ReclaimMemoryIncrementally()
	case 2:
		requireEqual(t, "the hash of the second replica", p.restarting.GetHash(), p.slow.GetHash())
	}
	requireEqual(t, "the partial hash of the second replica", p.restarting.GetPartialHash(), p.slow.GetPartialHash())
}

// BenchmarkArrive counts arrivals in random order and in prefetched series, with the openings and the work of their deletions.
func BenchmarkArrive(b *testing.B) {
	for _, participantCount := range []int{100, 100_000} {
		b.Run(fmt.Sprint("participants=", participantCount), func(b *testing.B) {
			m := newNewestLockMachine(b)
			order := rand.Perm(participantCount)
			var series [MaxDecodedCommands][]byte
			var participant []byte
			requireSuccess := func(result *Result) {
				if result.Err != nil {
					b.Fatal(result.Err)
				}
			}
			b.ReportAllocs()
			for index := 0; b.Loop(); index++ {
				participant = strconv.AppendInt(participant[:0], int64(order[index%participantCount]), 10)
				encoded := series[index%len(series)][:0]
				encoded = append(encoded, byte(command.KindArrive), 0)
				encoded = wire.AppendBytes(encoded, 1, []byte("barrier"))
				encoded = wire.AppendBytes(wire.AppendInt(encoded, 2, int64(index/participantCount)), 3, participant)
				encoded = wire.AppendInt(encoded, 4, int64(participantCount))
				series[index%len(series)] = encoded
				if (index+1)%len(series) == 0 {
					for _, encoded := range series {
						m.DecodeCommand(encoded)
					}
					m.PrefetchState()
					m.ApplyDecoded(len(series), requireSuccess)
				}
				m.reclaimPeriodically(index)
			}
		})
	}
}

// BenchmarkAdd compares Add with a put of one key.
func BenchmarkAdd(b *testing.B) {
	for name, request := range map[string]proto.Message{"add": buildAdd("c", 1), "put": buildPut("c", 0)} {
		b.Run(name, func(b *testing.B) {
			m := newNewestLockMachine(b)
			encoded := m.buildCommand(request)
			var result Result
			b.ReportAllocs()
			for index := 0; b.Loop(); index++ {
				m.Apply(encoded, &result)
				m.reclaimPeriodically(index)
			}
			requireEqual(b, "the version", m.readRecord("c").Version, int64(b.N))
		})
	}
}
