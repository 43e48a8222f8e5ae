package audit

import (
	"context"
	"fmt"
	"sync"

	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/api/coordinationpb"
	"quorate/client"
)

const (
	lateArrivalCounter  = "arrivals repeated after a reset"
	libraryResetCounter = "resets of a barrier of package client"
)

var barrierResetCounters = []string{lateArrivalCounter, libraryResetCounter}

// resetBarrier is a barrier that only one worker uses. It is reset before each BarrierUse.
type resetBarrier struct {
	lockEnvironment
	use BarrierUse
	// formerArrivals have succeeded in the previous use.
	formerArrivals []*coordinationpb.ArriveRequest
}

func (r *Recorder) startBarrierResetWorkers(ctx context.Context) {
	startWorker := func(name string, runUse func(*resetBarrier)) {
		b := &resetBarrier{lockEnvironment: lockEnvironment{r, ctx}, use: BarrierUse{Name: r.prefix + "reset/" + name}}
		r.workers.Go(func() {
			for b.beginUse() {
				runUse(b)
				r.updateHistory(func(history *History) { history.BarrierUses = append(history.BarrierUses, b.use) })
			}
		})
	}
	startWorker("raw", (*resetBarrier).runRawUse)
	for index, library := range r.libraries {
		startWorker(fmt.Sprint("library", index), func(b *resetBarrier) { b.runLibraryUse(library) })
	}
}

// repeatCall calls send with random timeouts until it succeeds. It returns false if the workload stops first.
func (b *resetBarrier) repeatCall(send func(context.Context) error) bool {
	for b.PauseClient() {
		ctx, cancel := context.WithTimeout(b.ctx, drawCallTimeout())
		err := send(ctx)
		cancel()
		if err == nil {
			return true
		}
	}
	return false
}

// beginUse compares the version of the use key, so that no late copy resets the barrier again.
func (b *resetBarrier) beginUse() bool {
	key := getUseKey(b.use.Name)
	isPrevious := clientv3.Compare(clientv3.Version(key), "=", b.use.Sequence)
	b.use = BarrierUse{Name: b.use.Name, Sequence: b.use.Sequence + 1}
	return b.repeatCall(func(ctx context.Context) error {
		reset := clientv3.OpDelete(b.use.Name+"/", clientv3.WithPrefix())
		_, err := b.chooseEndpoint().Txn(ctx).If(isPrevious).Then(reset, clientv3.OpPut(key, fmt.Sprint(b.use.Sequence))).Commit()
		return err
	})
}

func (b *resetBarrier) formatParticipant(index int) string {
	return fmt.Sprintf("%d.%d", b.use.Sequence, index)
}

// runRawUse sends the arrivals of the previous use again, between its own two.
func (b *resetBarrier) runRawUse() {
	first := b.sendArrival(0)
	for _, request := range b.formerArrivals {
		_ = b.SendRequest(request, &coordinationpb.ArriveResponse{})
		b.incrementCount(lateArrivalCounter)
	}
	b.PauseClient()
	b.use.SecondStart = b.ReadClock()
	b.formerArrivals = []*coordinationpb.ArriveRequest{first, b.sendArrival(1)}
}

// sendArrival returns its request, which has succeeded unless the workload has stopped.
func (b *resetBarrier) sendArrival(index int) *coordinationpb.ArriveRequest {
	request := &coordinationpb.ArriveRequest{
		Name: []byte(b.use.Name), Participant: []byte(b.formatParticipant(index)), ParticipantCount: 2,
	}
	b.repeatCall(func(ctx context.Context) error {
		current, err := b.chooseEndpoint().Get(ctx, b.use.Name+"/open")
		if err != nil {
			return err
		}
		request.SinceRevision = current.Header.Revision
		return b.SendRequest(request, &coordinationpb.ArriveResponse{})
	})
	return request
}

func (b *resetBarrier) runLibraryUse(library *client.Client) {
	waitAtBarrier := func(index int) bool {
		return b.repeatCall(func(ctx context.Context) error {
			return library.Barrier(b.use.Name, 2).Wait(ctx, b.formatParticipant(index), 0)
		})
	}
	var first sync.WaitGroup
	first.Go(func() {
		if waitAtBarrier(0) {
			b.use.FirstEnd = b.ReadClock()
			b.incrementCount(libraryResetCounter)
		}
	})
	sleepFor(b.ctx, 3*b.config.RequestInterval)
	b.use.SecondStart = b.ReadClock()
	waitAtBarrier(1)
	first.Wait()
}
