package fault

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"sort"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/encoding/protojson"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

const (
	valuePrefix   = "/extended/value/"
	valueKeyCount = 6
	maxValueBytes = 1400 << 10
)

// valuePattern supplies the bytes of all values. A value is its ID and then the part of the pattern that the ID selects.
var valuePattern = func() []byte {
	pattern := make([]byte, 4<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(pattern)
	return pattern
}()

// getValueBody reads the length from the low 21 bits of id, and the offset from the next 21.
func getValueBody(id uint64) []byte { return valuePattern[id>>21%(1<<21):][:id%(1<<21)] }

func generateValue(bodyBytes int) (id uint64, value []byte) {
	id = rand.Uint64()<<21 | uint64(bodyBytes)
	return id, append(binary.BigEndian.AppendUint64(nil, id), getValueBody(id)...)
}

// drawValueBytes favors the sizes at which the server changes its code path.
func drawValueBytes() int {
	switch rand.IntN(10) {
	case 0, 1:
		return []int{16 << 10, 32 << 10, 48 << 10, 64 << 10, 128 << 10, 256 << 10, 1 << 20, 1088 << 10}[rand.IntN(8)] + 40 - rand.IntN(160)
	case 2, 3, 4:
		return int(maxValueBytes / math.Pow(32, rand.Float64()))
	}
	return rand.IntN(1 << rand.IntN(15))
}

type valueVersion struct {
	key               string
	id                uint64
	revision, version int64
}

// valueObservation says that seen was its key's version at stateRevision.
type valueObservation struct {
	source                        string
	start, end                    time.Duration
	headerRevision, stateRevision int64
	seen                          valueVersion
}

type valueWorkload struct {
	*extendedAudit
	recordMutex  sync.Mutex
	observations []valueObservation
	sentKeys     map[uint64]string
	// changes merges the events of all watchers.
	changes      map[int64]valueVersion
	lastRevision atomic.Int64
	// rootToken is empty without auth. A certificate identifies no user through a proxy.
	rootToken string
}

func (a *extendedAudit) startValueWorkload() (checkValues func()) {
	w := &valueWorkload{extendedAudit: a, sentKeys: map[uint64]string{}, changes: map[int64]valueVersion{}}
	initial, err := a.client.Get(a.ctx, valuePrefix)
	testutil.RequireNoError(a.t, err)
	if *useAuth {
		w.rootToken = testutil.RequireResult(a.client.Authenticate(a.ctx, "root", userPassword))(a.t).Token
	}
	watchContext, stopWatchers := context.WithCancel(context.Background())
	a.t.Cleanup(stopWatchers)
	positions := make([]atomic.Int64, len(a.clients))
	for index, client := range a.clients {
		httpClient := &http.Client{Timeout: 3 * time.Second, Transport: &http.Transport{TLSClientConfig: a.BuildTLSConfig("root")}}
		go w.followWatch(watchContext, client, initial.Header.Revision+1, &positions[index])
		a.workers.Go(func() {
			for a.sleepRandomly(400 * time.Millisecond) {
				_ = w.writeValue(index, httpClient, drawValueBytes())
			}
		})
		for range 3 {
			a.workers.Go(func() {
				for a.sleepRandomly(100 * time.Millisecond) {
					w.readValue(index, httpClient)
				}
			})
		}
	}
	for range *churnWriterCount {
		a.workers.Go(w.overwriteValues)
	}
	// Bursts fill sockets, and put the WAL in its bulk mode.
	a.workers.Go(func() {
		for a.sleepRandomly(12 * time.Second) {
			var burst sync.WaitGroup
			index := rand.IntN(len(a.clients))
			for range []int{8, 16, 48}[rand.IntN(3)] {
				burst.Go(func() { _ = w.writeValue(index, nil, 1<<20-rand.IntN(1<<18)) })
			}
			burst.Wait()
			for range 48 {
				burst.Go(func() { w.readValue(index, nil) })
			}
			burst.Wait()
		}
	})
	return func() {
		cluster.WaitUntil(a.t, "the last value is written", func() error { return w.writeValue(0, nil, 0) })
		cluster.WaitUntil(a.t, "every watcher of values is current", func() error {
			for index := range positions {
				if position, expected := positions[index].Load(), w.lastRevision.Load(); position < expected {
					return fmt.Errorf("watcher %d is at revision %d, expected %d", index, position, expected)
				}
			}
			return nil
		})
		stopWatchers()
		w.checkObservations()
	}
}

// overwriteValues writes values that share slabs, and compares the bytes of those that it replaces.
// The keys are skewed, so that some values outlive the history and are moved by the cleaner.
func (w *valueWorkload) overwriteValues() {
	const keyCount, maxBytes = 500, 200 << 10
	for w.sleepRandomly(50 * time.Millisecond) {
		_, value := generateValue(rand.IntN(maxBytes))
		key := fmt.Sprint("/extended/churn/", int(math.Pow(keyCount, rand.Float64())))
		if response, err := w.sendRequest(w.chooseClient(), clientv3.OpPut(key, string(value), clientv3.WithPrevKV())); err == nil && response.Put().PrevKv != nil {
			w.decodeValue("overwrite", response.Put().PrevKv)
			w.addCount("overwritten values", 1)
		}
	}
}

// decodeValue compares every byte.
func (w *valueWorkload) decodeValue(source string, keyValue *mvccpb.KeyValue) valueVersion {
	seen := valueVersion{key: string(keyValue.Key), revision: keyValue.ModRevision, version: keyValue.Version}
	if len(keyValue.Value) >= 8 {
		seen.id = binary.BigEndian.Uint64(keyValue.Value)
	}
	if len(keyValue.Value) < 8 || !bytes.Equal(keyValue.Value[8:], getValueBody(seen.id)) {
		w.reportViolation("value-bytes", "%s returned %d wrong bytes for %+v", source, len(keyValue.Value), seen)
	}
	w.addCount("checked KiB", len(keyValue.Value)>>10)
	if len(keyValue.Value) >= 48<<10 {
		w.addCount("checked large values", 1)
	}
	return seen
}

func (w *valueWorkload) recordObservation(observation valueObservation, key string, keyValues ...*mvccpb.KeyValue) {
	observation.end, observation.seen = w.recorder.ReadClock(), valueVersion{key: key}
	for _, keyValue := range keyValues {
		if string(keyValue.GetKey()) == key {
			observation.seen = w.decodeValue(observation.source, keyValue)
		}
	}
	w.recordMutex.Lock()
	defer w.recordMutex.Unlock()
	w.observations = append(w.observations, observation)
}

func (w *valueWorkload) postJSON(client *http.Client, index int, path string, request map[string]any, decode func([]byte) error) error {
	body, _ := json.Marshal(request)
	post, err := http.NewRequestWithContext(context.Background(), http.MethodPost, w.endpoints[index].GetURL(path), bytes.NewReader(body))
	if err != nil {
		return err
	}
	if post.Header.Set("Content-Type", "application/json"); w.endpoints[index] == w.proxy && w.rootToken != "" {
		post.Header.Set("Authorization", w.rootToken)
	}
	response, err := client.Do(post)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err != nil || response.StatusCode != http.StatusOK {
		w.addCount(fmt.Sprint("JSON failures with status ", response.StatusCode), 1)
		return fmt.Errorf("status %d: %w", response.StatusCode, err)
	}
	if err = decode(body); err != nil {
		w.reportViolation("json", "%s: %v", path, err)
	}
	w.addCount("JSON responses", 1)
	return err
}

func (w *valueWorkload) writeValue(index int, httpClient *http.Client, byteCount int) (err error) {
	key := fmt.Sprint(valuePrefix, rand.IntN(valueKeyCount))
	id, value := generateValue(byteCount)
	w.recordMutex.Lock()
	w.sentKeys[id] = key
	w.recordMutex.Unlock()
	start, put := w.recorder.ReadClock(), &etcdserverpb.PutResponse{}
	if httpClient != nil && rand.IntN(4) == 0 {
		err = w.postJSON(httpClient, index, "/v3/kv/put", map[string]any{"key": []byte(key), "value": value, "prev_kv": true}, func(body []byte) error { return protojson.Unmarshal(body, put) })
	} else {
		var response clientv3.OpResponse
		response, err = w.sendRequest(w.clients[index], clientv3.OpPut(key, string(value), clientv3.WithPrevKV()))
		put = (*etcdserverpb.PutResponse)(response.Put())
	}
	if err != nil {
		// These errors promise that the write was not executed.
		for _, text := range []string{"too many requests", "there is no connection available", "no replica is available"} {
			if strings.Contains(err.Error(), text) {
				w.addCount("writes refused with "+text, 1)
				w.recordMutex.Lock()
				delete(w.sentKeys, id)
				w.recordMutex.Unlock()
			}
		}
		return err
	}
	revision, source := put.Header.Revision, "put at "+w.endpoints[index].Name
	w.recordObservation(valueObservation{source: source, start: start, headerRevision: revision - 1, stateRevision: revision - 1}, key, put.PrevKv)
	w.recordObservation(valueObservation{source: source, start: start, headerRevision: revision, stateRevision: revision}, key,
		&mvccpb.KeyValue{Key: []byte(key), Value: value, ModRevision: revision, Version: put.PrevKv.GetVersion() + 1})
	w.lastRevision.Store(revision)
	w.addCount("value writes", 1)
	return nil
}

func (w *valueWorkload) readValue(index int, httpClient *http.Client) {
	key := fmt.Sprint(valuePrefix, rand.IntN(valueKeyCount))
	observation := valueObservation{start: w.recorder.ReadClock()}
	request, kind := clientv3.OpGet(key), "get"
	switch draw := rand.IntN(12); {
	case draw == 0:
		request, kind = clientv3.OpGet(valuePrefix, clientv3.WithPrefix()), "range"
	case draw == 1:
		request, kind = clientv3.OpTxn(nil, []clientv3.Op{request}, nil), "txn"
	case draw == 2:
		observation.stateRevision = max(w.lastRevision.Load()-rand.Int64N(20_000), 1)
		request, kind = clientv3.OpGet(key, clientv3.WithRev(observation.stateRevision)), "historical get"
	case draw <= 4 && httpClient != nil:
		kind = "JSON get"
	}
	result := &etcdserverpb.RangeResponse{}
	if kind == "JSON get" {
		if w.postJSON(httpClient, index, "/v3/kv/range", map[string]any{"key": []byte(key)}, func(body []byte) error { return protojson.Unmarshal(body, result) }) != nil {
			return
		}
	} else if response, err := w.sendRequest(w.clients[index], request); err != nil {
		return
	} else if kind == "txn" {
		result.Header, result.Kvs = response.Txn().Header, response.Txn().Responses[0].GetResponseRange().Kvs
	} else {
		result = (*etcdserverpb.RangeResponse)(response.Get())
	}
	observation.source, observation.headerRevision = kind+" at "+w.endpoints[index].Name, result.Header.Revision
	observation.stateRevision = cmp.Or(observation.stateRevision, result.Header.Revision)
	w.recordObservation(observation, key, result.Kvs...)
	if kind == "range" {
		for other := range valueKeyCount {
			w.recordObservation(observation, fmt.Sprint(valuePrefix, other), result.Kvs...)
		}
	}
	w.addCount("value reads", 1)
}

// followWatch uses each key's version to find gaps and repetitions.
func (w *valueWorkload) followWatch(ctx context.Context, client *clientv3.Client, nextRevision int64, position *atomic.Int64) {
	source, latest := "watch at "+client.Endpoints()[0], map[string]valueVersion{}
	for isComplete := true; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		for response := range client.Watch(ctx, valuePrefix, clientv3.WithPrefix(), clientv3.WithRev(nextRevision), clientv3.WithPrevKV()) {
			if response.CompactRevision > 0 {
				w.addCount("value watch cut-offs", 1)
				nextRevision, latest, isComplete = max(nextRevision, response.CompactRevision), map[string]valueVersion{}, false
			} else if response.Err() != nil && ctx.Err() == nil {
				w.reportViolation("value-watch", "%s ended with %v", source, response.Err())
			}
			for _, event := range response.Events {
				seen := w.decodeValue(source, event.Kv)
				previous, isKnown := latest[seen.key]
				if seen.revision < nextRevision || (isKnown || isComplete) && seen.version != previous.version+1 {
					w.reportViolation("value-watch", "%s received %+v after %+v, from revision %d", source, seen, previous, nextRevision)
				}
				if event.PrevKv == nil && isKnown {
					w.addCount("events without prev_kv", 1)
				} else if isKnown && w.decodeValue(source, event.PrevKv) != previous {
					w.reportViolation("value-watch", "%s: prev_kv of %+v is not %+v", source, seen, previous)
				}
				latest[seen.key], nextRevision = seen, seen.revision+1
				w.recordMutex.Lock()
				other, exists := w.changes[seen.revision]
				w.changes[seen.revision] = seen
				w.recordMutex.Unlock()
				if exists && other != seen {
					w.reportViolation("value-watch", "%s received %+v, another watcher %+v", source, seen, other)
				}
				position.Store(seen.revision)
				w.addCount("value events", 1)
			}
		}
	}
}

// checkObservations checks that each response shows the state at its revision, and that revisions follow real time.
func (w *valueWorkload) checkObservations() {
	w.recordMutex.Lock()
	defer w.recordMutex.Unlock()
	versions := map[string][]valueVersion{}
	for _, change := range w.changes {
		if w.sentKeys[change.id] != change.key {
			w.reportViolation("value-history", "%+v was never sent, was refused, or was executed twice", change)
		}
		delete(w.sentKeys, change.id)
		versions[change.key] = append(versions[change.key], change)
	}
	for _, list := range versions {
		slices.SortFunc(list, func(a, b valueVersion) int { return cmp.Compare(a.revision, b.revision) })
	}
	slices.SortFunc(w.observations, func(a, b valueObservation) int { return cmp.Compare(a.end, b.end) })
	maxRevisions := make([]int64, len(w.observations)+1)
	for index, observation := range w.observations {
		maxRevisions[index+1] = max(maxRevisions[index], observation.headerRevision)
		list, expected := versions[observation.seen.key], valueVersion{key: observation.seen.key}
		if count := sort.Search(len(list), func(i int) bool { return list[i].revision > observation.stateRevision }); count > 0 {
			expected = list[count-1]
		}
		if observation.seen != expected {
			w.reportViolation("value-history", "%+v, expected %+v", observation, expected)
		}
		completedCount := sort.Search(index, func(i int) bool { return w.observations[i].end >= observation.start })
		if observation.headerRevision < maxRevisions[completedCount] {
			w.reportViolation("value-order", "%+v started after a response with revision %d", observation, maxRevisions[completedCount])
		}
	}
}
