package sim

import (
	"fmt"
	"maps"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/internal/kv"
	"quorate/internal/state/fsm"
	"quorate/internal/wire"
)

// timeSliceKeyCount is the cost after which a read lets the stages run.
const timeSliceKeyCount = 8

// readScheduler implements fsm.Scheduler with a function that sleeps.
type readScheduler func()

func (s readScheduler) YieldCore() error      { s(); return nil }
func (readScheduler) ReserveMemory(int) error { return nil }

// CompleteRead implements replica.ReadWaiter.
func (o *operation) CompleteRead(err error) {
	if err != nil {
		o.recordCompletion(err)
		return
	}
	c, query := o.node.cluster, o.replica.GetMachine().NewQuery()
	o.node.startCoroutine(func(sleep func(time.Duration)) {
		budget := fsm.Budget{KeyCount: timeSliceKeyCount, ResponseBytes: fsm.UnlimitedBudget.ResponseBytes}
		budget.Scheduler = readScheduler(func() { sleep(c.drawDuration(10 * c.config.maxStepDelay)) })
		if o.replica.GetMachine().GetStore().HasPendingDeletion() {
			c.counters["read during a range delete"]++
		}
		o.response, err = o.evaluate(query, &fsm.QueryOptions{Budget: budget})
		o.revision = query.GetRevision()
		if err == nil && o.isSpeculative() {
			err = o.confirmSpeculation(sleep)
		}
		o.recordCompletion(err)
	}, func() {})
}

func (n *node) submitQuery(o *operation) *operation {
	return n.submitOperation(o, func() error { return n.replica.RequestRead(o) })
}

func (n *node) submitRead(key string) *operation { return n.submitRange(key, "") }

func (n *node) submitRange(key, end string) *operation { return n.submitQuery(n.buildRange(key, end)) }

func (n *node) buildRange(key, end string) *operation {
	request := &wire.RangeRequest{Key: []byte(key), End: []byte(end)}
	return &operation{
		description: "read " + key,
		evaluate: func(query *fsm.Query, options *fsm.QueryOptions) ([]byte, error) {
			return query.ReadRange(options, request)
		},
		checkSuccess: func(o *operation) {
			n.cluster.checker.checkRange(o, func(key string, _ version) bool { return kv.IsKeyInRange([]byte(key), request.Key, request.End) })
		},
	}
}

func (n *node) submitLeasedKeysQuery() {
	n.submitQuery(&operation{
		description: "list the leased keys",
		evaluate: func(query *fsm.Query, options *fsm.QueryOptions) ([]byte, error) {
			return query.ReadLeasedKeys(options, &wire.RangeRequest{Key: []byte{0}, End: []byte{0}})
		},
		checkSuccess: func(o *operation) {
			n.cluster.checker.checkRange(o, func(_ string, current version) bool { return current.lease != 0 })
		},
	})
}

func (n *node) submitTimeToLive(leaseID int64) {
	n.submitQuery(&operation{
		description: fmt.Sprint("list the keys of lease ", leaseID),
		evaluate: func(query *fsm.Query, options *fsm.QueryOptions) ([]byte, error) {
			return query.ReadTimeToLive(options, leaseID, true)
		},
		checkSuccess: func(o *operation) {
			var response pb.LeaseTimeToLiveResponse
			o.decodeResponse(&response)
			expected := slices.Sorted(maps.Keys(n.cluster.checker.selectKeys(o, func(_ string, current version) bool { return current.lease == leaseID })))
			if !slices.EqualFunc(response.Keys, expected, func(actual []byte, key string) bool { return string(actual) == key }) {
				reportViolation(checkerLinearizability, "%s returned %s at revision %d, expected %s", o.description, response.Keys, o.revision, expected)
			}
		},
	})
}

// selectKeys checks the revision of a read, and returns the selected keys of the history at that revision.
func (k *checker) selectKeys(o *operation, isSelected func(string, version) bool) map[string]version {
	k.checkRevisionBounds(o, o.minRevision)
	selected := map[string]version{}
	for key := range k.history.keys {
		if current := k.history.getVersion(key, o.revision); current.number != 0 && isSelected(key, current) {
			selected[key] = current
		}
	}
	return selected
}

func (k *checker) checkRange(o *operation, isSelected func(string, version) bool) {
	var response pb.RangeResponse
	o.decodeResponse(&response)
	actual := map[string]version{}
	for _, found := range response.Kvs {
		actual[string(found.Key)] = version{string(found.Value), found.CreateRevision, found.ModRevision, found.Version, found.Lease}
	}
	if expected := k.selectKeys(o, isSelected); len(actual) != len(response.Kvs) || !maps.Equal(actual, expected) {
		reportViolation(checkerLinearizability, "%s returned %+v at revision %d, expected %+v", o.description, actual, o.revision, expected)
	}
}
