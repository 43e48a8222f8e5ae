package fleet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"quorate/internal/bench/codec"
	"quorate/internal/bench/driver"
	"quorate/internal/bench/report"
	"quorate/internal/platform/clock"
)

// The sizes of the scenarios at scale 1.
const (
	baseMassExpiryCount  = 20_000
	baseStalledCount     = 600
	baseListKeyCount     = 1_000_000
	baseRangeDeleteCount = 1_000_000
)

// scenario is a disturbance during the measurement. Its duration is recorded as report.Scenario.
type scenario struct {
	// prepare, if not nil, runs at the end of setup.
	prepare, execute func(context.Context, *fleet) error
	// isSingleRequest scenarios run only in process 0.
	isSingleRequest bool
}

var scenarios = map[string]scenario{
	"mass-expiry":     {prepare: grantExtraLeases, execute: expireExtraLeases},
	"reconnect":       {execute: reconnectHalf},
	"stalled-streams": {execute: stallStreams},
	"list":            {execute: listRecords, isSingleRequest: true},
	"list-stream":     {execute: streamRecords, isSingleRequest: true},
	"range-delete":    {prepare: loadScratchKeys, execute: deleteScratchKeys, isSingleRequest: true},
}

// GetScenarioNames returns the values that Config.Scenario accepts.
func GetScenarioNames() []string {
	return slices.Sorted(maps.Keys(scenarios))
}

func (f *fleet) runScenario(ctx context.Context, scenario scenario) error {
	if scenario.isSingleRequest && f.run.Options.ProcessIndex != 0 {
		return nil
	}
	if !clock.SleepUnlessDone(ctx, f.run.Options.Warmup+f.ScenarioDelay) {
		return fmt.Errorf("the measurement ended before scenario %s began", f.Scenario)
	}
	f.run.Logf("scenario %s begins", f.Scenario)
	startTime := clock.ReadMonotonic()
	if err := scenario.execute(ctx, f); err != nil {
		return fmt.Errorf("scenario %s: %w", f.Scenario, err)
	}
	shard := f.shards[0]
	shard.RunFunction(func() { shard.RecordLatency(report.Scenario, startTime, 1) })
	f.run.Logf("scenario %s ended after %.3f s", f.Scenario, (clock.ReadMonotonic() - startTime).Seconds())
	return nil
}

// waitForScenario waits, until the measurement ends, for the sum of getCount to be zero. subject names what it counts.
func (f *fleet) waitForScenario(ctx context.Context, subject string, getCount func(*fleetShard) int) error {
	count := f.run.WaitUntilZero(ctx, f.run.Options.Duration, func(shard *driver.Shard) int { return getCount(f.shards[shard.Index]) })
	if count > 0 {
		return fmt.Errorf("%d %s remained when the measurement ended", count, subject)
	}
	return nil
}

// getShareSize returns the shard's part of a scenario's baseCount items. A shard without hosts has none.
func (s *fleetShard) getShareSize(baseCount int) int {
	count, hostCount := s.fleet.scaleCount(baseCount), s.fleet.hostCount
	return count*s.getHost(len(s.workers))/hostCount - count*s.firstHost/hostCount
}

func grantExtraLeases(ctx context.Context, f *fleet) error {
	getCount := func(shard *driver.Shard) int { return f.shards[shard.Index].getShareSize(baseMassExpiryCount) }
	return f.run.RunSetup(ctx, "extra leases", getCount, func(shard *driver.Shard, index int, finish func()) {
		s := f.shards[shard.Index]
		s.extraLeases = append(s.extraLeases, s.startLease(s.workers[index].link, finish))
	})
}

// expireExtraLeases renews all extra leases at once and then abandons them, so that they fall due together.
func expireExtraLeases(ctx context.Context, f *fleet) error {
	f.visitShards(func(s *fleetShard) {
		for _, l := range s.extraLeases {
			l.shouldAbandon = true
			l.sendRenewal(s.Now)
		}
	})
	return f.waitForScenario(ctx, "leases", func(s *fleetShard) int {
		for len(s.extraLeases) > 0 && s.extraLeases[0].hasEnded() {
			s.extraLeases = s.extraLeases[1:]
		}
		return len(s.extraLeases)
	})
}

// reconnectHalf moves every second host to another endpoint at once.
func reconnectHalf(ctx context.Context, f *fleet) error {
	resuming := make([][]*watcher, len(f.shards))
	f.visitShards(func(s *fleetShard) {
		for index, worker := range s.workers {
			if s.getHost(index)%2 == 0 {
				worker.link.Reconnect()
				worker.watcher.progress.breakTime = s.Now
				resuming[s.Index] = append(resuming[s.Index], worker.watcher)
			}
		}
	})
	return f.waitForScenario(ctx, "watch streams", func(s *fleetShard) int {
		watchers := resuming[s.Index]
		for len(watchers) > 0 && (watchers[0].progress.breakTime == 0 || watchers[0].isStopped) {
			watchers = watchers[1:]
		}
		resuming[s.Index] = watchers
		return len(watchers)
	})
}

// recordList checks a large list that may arrive in parts.
type recordList struct {
	fleet            *fleet
	count, nextIndex int
}

func (f *fleet) newRecordList() (*recordList, *etcdserverpb.RangeRequest) {
	list := &recordList{fleet: f, count: min(f.scaleCount(baseListKeyCount), f.records.Count)}
	return list, &etcdserverpb.RangeRequest{Key: f.records.AppendKey(nil, 0), RangeEnd: f.records.AppendKey(nil, list.count)}
}

func (l *recordList) checkPart(keyValues []*mvccpb.KeyValue) {
	for _, keyValue := range keyValues {
		index, _ := codec.ParseKey(keyValue.Key, l.fleet.records.Prefix)
		if _, isValid := codec.VerifyValue(keyValue.Key, keyValue.Value); !isValid || index != l.nextIndex {
			l.fleet.run.Findings.ReportViolation(report.WrongValue, "list returned %q (valid value: %t) at index %d", keyValue.Key, isValid, l.nextIndex)
		}
		l.nextIndex++
	}
}

func (l *recordList) checkCount() {
	if l.nextIndex != l.count {
		l.fleet.run.Findings.ReportViolation(report.WrongValue, "list returned %d keys, expected %d", l.nextIndex, l.count)
	}
}

func listRecords(ctx context.Context, f *fleet) error {
	ctx, connection, err := f.run.Control.Connect(ctx)
	if err != nil {
		return err
	}
	list, request := f.newRecordList()
	response, err := etcdserverpb.NewKVClient(connection).Range(ctx, request)
	if err != nil {
		return err
	}
	list.checkPart(response.Kvs)
	list.checkCount()
	return nil
}

func streamRecords(ctx context.Context, f *fleet) error {
	ctx, connection, err := f.run.Control.Connect(ctx)
	if err != nil {
		return err
	}
	list, request := f.newRecordList()
	stream, err := etcdserverpb.NewKVClient(connection).RangeStream(ctx, request)
	for err == nil {
		var response *etcdserverpb.RangeStreamResponse
		response, err = stream.Recv()
		list.checkPart(response.GetRangeResponse().GetKvs())
	}
	if !errors.Is(err, io.EOF) {
		return err
	}
	list.checkCount()
	return nil
}

func (f *fleet) getScratchKeys() driver.Dataset {
	return driver.Dataset{Prefix: fleetPrefix + "scratch/", Count: f.scaleCount(baseRangeDeleteCount), GetValueSize: getConfigSize}
}

func loadScratchKeys(ctx context.Context, f *fleet) error {
	if f.run.Options.ProcessIndex != 0 {
		return nil
	}
	return f.run.Control.LoadDataset(ctx, f.getScratchKeys(), 0)
}

func deleteScratchKeys(ctx context.Context, f *fleet) error {
	ctx, connection, err := f.run.Control.Connect(ctx)
	if err != nil {
		return err
	}
	keys := f.getScratchKeys()
	request := &etcdserverpb.DeleteRangeRequest{Key: codec.AppendKey(nil, keys.Prefix, 0), RangeEnd: codec.AppendKey(nil, keys.Prefix, keys.Count)}
	response, err := etcdserverpb.NewKVClient(connection).DeleteRange(ctx, request)
	if err == nil && response.Deleted != int64(keys.Count) {
		f.run.Findings.ReportViolation(report.WrongValue, "range delete removed %d keys, expected %d", response.Deleted, keys.Count)
	}
	return err
}
