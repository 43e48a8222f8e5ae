package fault

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// modelKey is the expected state of a key that only one client writes.
type modelKey struct{ createRevision, modRevision, lease int64 }

// runRangeModel checks compares over large ranges and the end of leases with scattered keys against a map.
// A write with an unknown outcome ends its round.
func (a *extendedAudit) runRangeModel() {
	for round := 0; a.sleepRandomly(500 * time.Millisecond); round++ {
		prefix := fmt.Sprintf("/extended/range/%06d/", round)
		client := a.chooseClient()
		a.runRangeRound(client, prefix)
		_, _ = a.sendRequest(a.chooseClient(), clientv3.OpDelete("/extended/range/", clientv3.WithRange(clientv3.GetPrefixRangeEnd(prefix))))
	}
}

func (a *extendedAudit) runRangeRound(client *clientv3.Client, prefix string) {
	ctx, cancel := context.WithTimeout(a.ctx, 30*time.Second)
	defer cancel()
	leases := []int64{0}
	for range 2 {
		grant, err := client.Grant(ctx, 600)
		if err != nil {
			return
		}
		leases = append(leases, int64(grant.ID))
	}
	keyCount, model := 4000+rand.IntN(6000), map[string]modelKey{}
	var revision int64
	formatKey := func(index int) string { return fmt.Sprintf("%s%05d", prefix, index) }
	writeKeys := func(indexes []int, mayDelete bool) bool {
		var operations []clientv3.Op
		chosenLeases := map[string]int64{}
		for _, index := range indexes {
			key := formatKey(index)
			if mayDelete && rand.IntN(3) == 0 {
				operations = append(operations, clientv3.OpDelete(key))
				delete(model, key)
				continue
			}
			chosenLeases[key] = leases[rand.IntN(len(leases))]
			operations = append(operations, clientv3.OpPut(key, "v", clientv3.WithLease(clientv3.LeaseID(chosenLeases[key]))))
		}
		response, err := a.sendRequest(client, clientv3.OpTxn(nil, operations, nil))
		if err != nil {
			return false
		}
		revision = response.Txn().Header.Revision
		for key, lease := range chosenLeases {
			state := modelKey{revision, revision, lease}
			if previous, exists := model[key]; exists {
				state.createRevision = previous.createRevision
			}
			model[key] = state
		}
		return true
	}
	for indexes := range slices.Chunk(rand.Perm(keyCount), 128) {
		if !writeKeys(indexes, false) {
			return
		}
	}
	for step := range 30 {
		if step == 15 {
			if _, err := client.Revoke(ctx, clientv3.LeaseID(leases[2])); err != nil {
				return
			}
			maps.DeleteFunc(model, func(_ string, state modelKey) bool { return state.lease == leases[2] })
			leases = leases[:2]
			a.addCount("scattered revocations", 1)
			a.checkModel(prefix, model)
		}
		previousRevision := revision
		if !writeKeys([]int{rand.IntN(keyCount)}, true) {
			return
		}
		first, end := formatKey(rand.IntN(keyCount/4)), formatKey(keyCount-rand.IntN(keyCount/4))
		number, isCreate := []int64{previousRevision, revision}[rand.IntN(2)]+rand.Int64N(2), rand.IntN(2) == 0
		compare, expected := clientv3.ModRevision(first), true
		if isCreate {
			compare = clientv3.CreateRevision(first)
		}
		for key, state := range model {
			if key >= first && key < end && (isCreate && state.createRevision >= number || !isCreate && state.modRevision >= number) {
				expected = false
			}
		}
		write := []clientv3.Op{clientv3.OpPut("/extended/outcome", "v")}
		response, err := a.sendRequest(client, clientv3.OpTxn([]clientv3.Cmp{clientv3.Compare(compare, "<", number).WithRange(end)}, write, write))
		if err != nil {
			return
		}
		if a.addCount(fmt.Sprint("range compares that are ", expected), 1); response.Txn().Succeeded != expected {
			a.reportViolation("range-compare", "[%s, %s) < %d with isCreate %t: expected %t", first, end, number, isCreate, expected)
		}
	}
	a.checkModel(prefix, model)
}

func (a *extendedAudit) checkModel(prefix string, model map[string]modelKey) {
	client := a.chooseClient()
	response, err := a.sendRequest(client, clientv3.OpGet(prefix, clientv3.WithPrefix()))
	if err != nil {
		return
	}
	isWrong := func(keyValue *mvccpb.KeyValue) bool {
		return model[string(keyValue.Key)] != modelKey{keyValue.CreateRevision, keyValue.ModRevision, keyValue.Lease}
	}
	if keyValues := response.Get().Kvs; len(keyValues) != len(model) || response.Get().Count != int64(len(model)) || slices.ContainsFunc(keyValues, isWrong) {
		a.reportViolation("range-model", "the %d keys of %s at %s differ from the %d expected ones", len(keyValues), prefix, client.Endpoints()[0], len(model))
	}
	a.addCount("model comparisons", 1)
}
