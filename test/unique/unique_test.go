// Package unique checks that every change in the history matches exactly one request of a stock client,
// while calls time out, are reset and lose their connections under overload.
package unique

import (
	"bytes"
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"quorate/internal/bench/codec"
	"quorate/internal/testutil"
	"quorate/test/cluster"
)

var (
	clientCount    = flag.Int("clients", 1000, "stock clients, each with its own connection")
	loadDuration   = flag.Duration("duration", 6*time.Second, "length of the load")
	useTLS         = flag.Bool("tls", false, "use mutual TLS")
	otherBuildPath = flag.String("other-build", "", "absolute path of a quorate binary that runs the replicas instead of this build")
)

const endKey = "end"

func formatKey(writerIndex, sequence int) string {
	const keysPerWriter = 4
	return fmt.Sprintf("key/%d/%d", writerIndex, sequence%keysPerWriter)
}

// buildValue returns a value that starts with its arguments. One in 128 spans several HTTP/2 frames.
func buildValue(writerIndex, sequence int) []byte {
	size := codec.MinValueBytes + (writerIndex+sequence*31)%300
	if (writerIndex+sequence)%128 == 0 {
		size += 40_000
	}
	return codec.AppendValue(nil, nil, size, int64(writerIndex)<<32|int64(sequence))
}

// change is a put in the history.
type change struct {
	revision              int64
	writerIndex, sequence int
}

func parseChange(keyValue *mvccpb.KeyValue) (change, error) {
	if len(keyValue.Value) >= codec.MinValueBytes {
		id := binary.LittleEndian.Uint64(keyValue.Value)
		c := change{revision: keyValue.ModRevision, writerIndex: int(id >> 32), sequence: int(uint32(id))}
		if string(keyValue.Key) == formatKey(c.writerIndex, c.sequence) && bytes.Equal(keyValue.Value, buildValue(c.writerIndex, c.sequence)) {
			return c, nil
		}
	}
	return change{}, fmt.Errorf("revision %d has key %q and value %.64x, which no client sent", keyValue.ModRevision, keyValue.Key, keyValue.Value)
}

// readHistory returns every change after startRevision and before the put of endKey.
func readHistory(ctx context.Context, client *clientv3.Client, startRevision int64) (history []change, err error) {
	for response := range client.Watch(ctx, "", clientv3.WithPrefix(), clientv3.WithRev(startRevision+1)) {
		if err := response.Err(); err != nil {
			return nil, err
		}
		for _, event := range response.Events {
			if expected := startRevision + int64(len(history)) + 1; event.Kv.ModRevision != expected {
				return nil, fmt.Errorf("watch delivered revision %d, expected %d", event.Kv.ModRevision, expected)
			}
			if string(event.Kv.Key) == endKey {
				return history, nil
			}
			c, err := parseChange(event.Kv)
			if err != nil {
				return nil, err
			}
			history = append(history, c)
		}
	}
	return nil, fmt.Errorf("watch ended after %d changes", len(history))
}

// findMismatches describes each change without a request of its own, and each acknowledged request without a change.
func findMismatches(writers []writer, history []change) (mismatches []string) {
	executedRevisions := make([][]int64, len(writers))
	for index, w := range writers {
		executedRevisions[index] = make([]int64, len(w.requests))
	}
	for _, c := range history {
		if c.writerIndex >= len(writers) || c.sequence >= len(writers[c.writerIndex].requests) {
			mismatches = append(mismatches, fmt.Sprintf("change %+v was never requested", c))
			continue
		}
		if previous := executedRevisions[c.writerIndex][c.sequence]; previous != 0 {
			mismatches = append(mismatches, fmt.Sprintf("change %+v repeats revision %d; request: %+v", c, previous, writers[c.writerIndex].requests[c.sequence]))
		}
		executedRevisions[c.writerIndex][c.sequence] = c.revision
	}
	for index, w := range writers {
		for sequence, r := range w.requests {
			if revision := executedRevisions[index][sequence]; (r.outcome == acknowledged || r.outcome == refused) && revision != r.revision {
				mismatches = append(mismatches, fmt.Sprintf("put %d of writer %d was %s with revision %d after %d attempts, but its revision in the history is %d",
					sequence, index, outcomeNames[r.outcome], r.revision, r.attemptCount, revision))
			}
		}
	}
	return mismatches
}

func TestEveryChangeMatchesExactlyOneRequest(t *testing.T) {
	// The reader of the history shares an overloaded process with the clients, so it can lag by the whole run.
	options := cluster.Options{UseTLS: *useTLS, Flags: []string{"--history-size", "16GiB"}, Environment: []string{"GOMAXPROCS=2"}}
	if *otherBuildPath != "" {
		options.GetCommandPrefix = func(int) []string { return []string{"sh", "-c", `shift; exec "$0" "$@"`, *otherBuildPath} }
	}
	c := cluster.Start(t, options)
	observer := c.NewClient()
	startRevision := testutil.RequireResult(observer.Get(t.Context(), endKey))(t).Header.Revision
	var history []change
	var reader, clients errgroup.Group
	reader.Go(func() (err error) {
		history, err = readHistory(t.Context(), observer, startRevision)
		return err
	})

	load := &workload{endpoints: c.GetEndpoints(), tlsConfig: c.BuildTLSConfig("root")}
	if *otherBuildPath == "" {
		load.endpoints = append(load.endpoints, c.StartProxy().ClientAddress)
	}
	ctx, cancel := context.WithTimeout(t.Context(), *loadDuration)
	defer cancel()
	writers := make([]writer, *clientCount*writersPerConnection)
	for index := range writers {
		writers[index].index = index
	}
	for group := range slices.Chunk(writers, writersPerConnection) {
		clients.Go(func() error { return load.runClient(ctx, group) })
	}
	// A paused replica later reads requests, their resets and the ends of their connections at once. A long pause causes an election.
	for time.Sleep(time.Second); ctx.Err() == nil; time.Sleep(rand.N(2 * time.Second)) {
		replica := c.Replicas[rand.IntN(len(c.Replicas))]
		replica.Pause()
		time.Sleep(3 * drawShortDelay())
		replica.Resume()
	}
	testutil.RequireNoError(t, clients.Wait())
	cluster.WaitUntil(t, "the last put succeeds", func() error {
		_, err := observer.Put(t.Context(), endKey, "")
		return err
	})
	testutil.RequireNoError(t, reader.Wait())

	counts := map[string]int{}
	for _, w := range writers {
		for _, r := range w.requests {
			counts[outcomeNames[r.outcome]]++
			counts["retries"] += max(int(r.attemptCount)-1, 0)
		}
	}
	if mismatches := findMismatches(writers, history); len(mismatches) > 0 {
		t.Fatalf("%d mismatches:\n%s", len(mismatches), strings.Join(mismatches[:min(len(mismatches), 20)], "\n"))
	}
	executedCounts := map[string]int{}
	for _, c := range history {
		executedCounts[outcomeNames[writers[c.writerIndex].requests[c.sequence].outcome]]++
	}
	t.Logf("%d changes over %d connections; calls: %v; executed: %v", len(history), load.connectionCount.Load(), counts, executedCounts)
	if acknowledgedCount := counts[outcomeNames[acknowledged]]; acknowledgedCount == 0 || len(history) <= acknowledgedCount {
		t.Errorf("%d of %d changes were acknowledged, expected both acknowledged and unacknowledged ones", acknowledgedCount, len(history))
	}
}

func TestEachKindOfMismatchIsFound(t *testing.T) {
	writers := []writer{{requests: []request{{outcome: acknowledged, revision: 2}, {outcome: timedOut}, {outcome: refused}}}}
	for expected, history := range map[string][]change{
		"repeats revision 3": {{2, 0, 0}, {3, 0, 1}, {4, 0, 1}},
		"never requested":    {{2, 0, 0}, {3, 0, 3}},
		"was refused":        {{2, 0, 0}, {3, 0, 2}},
		"history is 0":       {},
		"history is 3":       {{3, 0, 0}},
	} {
		if mismatches := findMismatches(writers, history); len(mismatches) != 1 || !strings.Contains(mismatches[0], expected) {
			t.Errorf("mismatches of %v are %q, expected one with %q", history, mismatches, expected)
		}
	}
	changedValue := buildValue(1, 2)
	changedValue[len(changedValue)/2]++
	for _, value := range [][]byte{changedValue, buildValue(2, 2), nil} {
		if _, err := parseChange(&mvccpb.KeyValue{Key: []byte(formatKey(1, 2)), Value: value}); err == nil {
			t.Errorf("value %x was accepted", value)
		}
	}
}
