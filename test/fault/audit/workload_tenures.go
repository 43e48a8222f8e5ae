package audit

import (
	"context"
	"fmt"
	"math/rand/v2"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/api/coordinationpb"
	"quorate/client"
)

const (
	transferCounter        = "transfers"
	libraryTransferCounter = "transfers of package client"
	// holdersPerLock is the number of tenures until a release.
	holdersPerLock = 4
)

var tenureCounters = []string{transferCounter, libraryTransferCounter}

// transferredLock is a lock that only one worker uses, for a series of holders.
type transferredLock struct {
	lockEnvironment
	name string
	// sequence is that of the latest Tenure.
	sequence int64
}

func (r *Recorder) startTenureWorkers(ctx context.Context) {
	startWorker := func(name string, runHolders func(*transferredLock)) {
		lock := &transferredLock{lockEnvironment: lockEnvironment{r, ctx}, name: r.prefix + "transferred/" + name}
		r.workers.Go(func() {
			for lock.PauseClient() {
				runHolders(lock)
			}
		})
	}
	startWorker("raw", (*transferredLock).runRawHolders)
	for index, library := range r.libraries {
		startWorker(fmt.Sprint("library", index), func(lock *transferredLock) { lock.runLibraryHolders(library) })
	}
}

// getPrefix returns Tenure.Prefix, which is also the name of a queue.
func (l *transferredLock) getPrefix() string { return l.name + ".fenced" }

// beginTenure returns the value of the new holder's writes.
func (l *transferredLock) beginTenure(number int64) string {
	l.sequence++
	tenure := Tenure{Prefix: l.getPrefix(), Sequence: l.sequence, Number: number}
	l.updateHistory(func(history *History) { history.Tenures = append(history.Tenures, tenure) })
	return fmt.Sprint(l.sequence)
}

// deleteItems keeps the queue short.
func (l *transferredLock) deleteItems() {
	ctx, cancel := context.WithTimeout(l.ctx, RequestTimeout)
	defer cancel()
	_, _ = l.balanced.Delete(ctx, l.getPrefix()+"/items/", clientv3.WithPrefix())
}

// runRawHolders passes the lock among two leases, also to the one that has it. After an error they expire.
func (l *transferredLock) runRawHolders() {
	leaseIDs := []int64{l.grantPlainLease(shortTTL), l.grantPlainLease(shortTTL)}
	var acquired coordinationpb.AcquireResponse
	request := &coordinationpb.AcquireRequest{Name: []byte(l.name), Lease: leaseIDs[0], OnlyIfFree: true}
	if l.SendRequest(request, &acquired) != nil || acquired.Contender == nil {
		return
	}
	defer l.deleteItems()
	holder := acquired.Contender
	for range holdersPerLock {
		l.sendFencedWrites(holder, l.beginTenure(holder.ModRevision))
		transfer := &coordinationpb.TransferRequest{
			Key: holder.Key, Lease: holder.Lease, Token: holder.Token, NewLease: leaseIDs[rand.IntN(len(leaseIDs))],
		}
		var transferred coordinationpb.TransferResponse
		if l.SendRequest(transfer, &transferred) != nil {
			break
		}
		l.incrementCount(transferCounter)
		l.sendFencedWrites(holder, staleValue)
		holder.Lease = transfer.NewLease
		holder.ModRevision = transferred.Header.Revision
	}
	for _, leaseID := range leaseIDs {
		_ = l.SendRequest(&etcdserverpb.LeaseRevokeRequest{ID: leaseID}, &etcdserverpb.LeaseRevokeResponse{})
	}
}

// sendFencedWrites ignores the outcomes, which the changes show.
func (l *transferredLock) sendFencedWrites(holder *coordinationpb.Contender, value string) {
	ctx, cancel := context.WithTimeout(l.ctx, drawCallTimeout())
	defer cancel()
	isHeld := clientv3.Compare(clientv3.ModRevision(string(holder.Key)), "=", holder.ModRevision)
	_, _ = l.chooseEndpoint().Txn(ctx).If(isHeld).Then(clientv3.OpPut(l.getPrefix(), value)).Commit()
	_ = l.SendRequest(&coordinationpb.SubmitRequest{
		Name:   []byte(l.getPrefix()),
		Items:  []*coordinationpb.Item{{Id: fmt.Append(nil, rand.Uint64()), Value: []byte(value)}},
		Fences: []*coordinationpb.Fence{{Key: holder.Key, Token: holder.Token, MaxModRevision: holder.ModRevision}},
	}, &coordinationpb.SubmitResponse{})
}

func (l *transferredLock) runLibraryHolders(library *client.Client) {
	lock, err := library.Lock(l.ctx, l.name)
	if err != nil {
		return
	}
	defer l.deleteItems()
	for range holdersPerLock {
		value := l.beginTenure(lock.Tenure)
		if rand.IntN(4) == 0 {
			lock.GetLease()
		}
		l.commitThroughLibrary(library, lock, value)
		if lock = l.transferThroughLibrary(library, lock); lock == nil {
			return
		}
	}
	// After an error, the release continues in the background.
	_ = lock.Unlock()
}

// commitThroughLibrary is sendFencedWrites for package client.
func (l *transferredLock) commitThroughLibrary(library *client.Client, lock *client.Lock, value string) {
	ctx, cancel := context.WithTimeout(l.ctx, drawCallTimeout())
	defer cancel()
	_, _ = lock.Commit(ctx, clientv3.OpPut(l.getPrefix(), value))
	_, _ = library.Queue(l.getPrefix()).SubmitFenced(ctx, []*client.Lock{lock}, client.Item{Value: value})
}

// transferThroughLibrary ends lock, and returns that of its successor, or nil.
func (l *transferredLock) transferThroughLibrary(library *client.Client, lock *client.Lock) *client.Lock {
	ctx, cancel := context.WithTimeout(l.ctx, liveTTL)
	defer cancel()
	session, err := library.NewSession(ctx)
	if err != nil {
		_ = lock.Unlock()
		return nil
	}
	if lock.Transfer(ctx, session.GetLease()) == nil {
		l.incrementCount(libraryTransferCounter)
		l.commitThroughLibrary(library, lock, staleValue)
		if successor, err := session.AdoptLock(ctx); err == nil {
			return successor
		}
	}
	// After an error, the lease expires.
	_ = session.Close()
	return nil
}
