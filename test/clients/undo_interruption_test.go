package clients

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// undoFixture runs `undo` on one replica, with a TMPDIR of its own.
type undoFixture struct {
	t                  *testing.T
	address            string
	client             *clientv3.Client
	temporaryDirectory string
	cluster            *cluster.Cluster
}

func newUndoFixture(t *testing.T) *undoFixture {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	return &undoFixture{t, c.GetEndpoints()[0], c.NewClient(), t.TempDir(), c}
}

func (f *undoFixture) startUndo(address, arguments string) *cluster.Process {
	process := cluster.NewProcess(f.t, "undo", strings.Fields("undo jobs/ --yes --timeout 1m --endpoints "+address+" "+arguments)...)
	process.Environment = []string{"TMPDIR=" + f.temporaryDirectory}
	process.Start()
	return process
}

// startHeldUndo returns once `undo` has sent the first request that contains text. The replica receives it after release(true).
func (f *undoFixture) startHeldUndo(text, arguments string) (_ *cluster.Process, release func(isDelivered bool)) {
	listener := testutil.RequireResult(net.Listen("tcp", "127.0.0.1:0"))(f.t)
	f.t.Cleanup(func() { listener.Close() })
	held, decision := make(chan struct{}), make(chan bool, 1)
	waitForDecision := sync.OnceValue(func() bool {
		close(held)
		return <-decision
	})
	relayConnection := func(downstream net.Conn) {
		defer downstream.Close()
		upstream, err := net.Dial("tcp", f.address)
		if err != nil {
			return
		}
		defer upstream.Close()
		go func() { _, _ = io.Copy(downstream, upstream) }()
		for buffer := make([]byte, 1<<20); err == nil; {
			var byteCount int
			if byteCount, err = downstream.Read(buffer); err != nil || (bytes.Contains(buffer[:byteCount], []byte(text)) && !waitForDecision()) {
				return
			}
			_, err = upstream.Write(buffer[:byteCount])
		}
	}
	go func() {
		for downstream, err := listener.Accept(); err == nil; downstream, err = listener.Accept() {
			go relayConnection(downstream)
		}
	}()
	process := f.startUndo(listener.Addr().String(), arguments)
	select {
	case <-held:
	case <-testutil.NewContext(f.t).Done():
		f.t.Fatalf("undo sent no request with %q", text)
	}
	return process, func(isDelivered bool) { decision <- isDelivered }
}

func (f *undoFixture) compactHistory() {
	revision := commitOperations(f.t, f.client, clientv3.OpPut("other", ""))
	testutil.RequireResult(f.client.Compact(f.t.Context(), revision))(f.t)
}

// undoBesideDelete puts and deletes jobs/b while the write that restores it is in flight. It returns the revision of that delete.
func (f *undoFixture) undoBesideDelete() int64 {
	commitOperations(f.t, f.client, clientv3.OpPut("jobs/a", "former value"), clientv3.OpPut("jobs/b", "former value"))
	revision := commitOperations(f.t, f.client, clientv3.OpDelete("jobs/", clientv3.WithPrefix()))
	undo, release := f.startHeldUndo("former value", fmt.Sprint(revision))
	commitOperations(f.t, f.client, clientv3.OpPut("jobs/b", "later"))
	revision = commitOperations(f.t, f.client, clientv3.OpDelete("jobs/b"))
	release(true)
	expectExit(f.t, undo, 0, ".*")
	return revision
}

func TestUndoKeepsDeleteThatOvertakesItsWrite(t *testing.T) {
	f := newUndoFixture(t)
	f.undoBesideDelete()
	requireValues(t, f.client, map[string]string{"jobs/a": "former value"})
}

func TestUndoNeverWritesConcurrentlyDeletedKey(t *testing.T) {
	f := newUndoFixture(t)
	revision := f.undoBesideDelete()
	commitOperations(t, f.client, clientv3.OpPut("jobs/b", "end"))
	if event := (<-f.client.Watch(t.Context(), "jobs/b", clientv3.WithRev(revision+1))).Events[0]; event.Type == mvccpb.PUT && string(event.Kv.Value) != "end" {
		t.Fatalf("a watcher saw %q after the key's delete", event.Kv.Value)
	}
}

func TestUndoContinuesAfterItsValuesHaveLeftHistory(t *testing.T) {
	f := newUndoFixture(t)
	put := clientv3.OpPut
	commitOperations(t, f.client, put("jobs/a", "former value"), put("jobs/b", "former value"), put("jobs/c", "former value"))
	revision := commitOperations(t, f.client, put("jobs/a", "mistaken"), clientv3.OpDelete("jobs/b"), clientv3.OpDelete("jobs/c"))
	commitOperations(t, f.client, put("other", ""))
	undo, release := f.startHeldUndo("former value", fmt.Sprint(revision))
	undo.Kill()
	release(false)

	// The history since the interruption shows the later delete of jobs/c.
	testutil.RequireResult(f.client.Compact(t.Context(), revision))(t)
	commitOperations(t, f.client, put("jobs/c", "later"))
	commitOperations(t, f.client, clientv3.OpDelete("jobs/c"))
	undo, release = f.startHeldUndo("former value", fmt.Sprint(revision))
	undo.Kill()
	release(false)

	commitOperations(t, f.client, put("other", ""))
	f.compactHistory()
	expectExit(t, f.startUndo(f.address, fmt.Sprint(revision)), 1, "continuing.*1 keys to restore may have been written and deleted since. Add --force.*")
	requireValues(t, f.client, map[string]string{"jobs/a": "former value", "other": ""})
	expectExit(t, f.startUndo(f.address, fmt.Sprint(revision, " --force")), 0, "continuing.*wrote 1 keys.*")
	requireValues(t, f.client, map[string]string{"jobs/a": "former value", "jobs/b": "former value", "other": ""})
	if entries := testutil.RequireResult(os.ReadDir(f.temporaryDirectory))(t); len(entries) > 0 {
		t.Errorf("TMPDIR holds %v after the undo is complete", entries)
	}
}

func TestUndoOutlastsCompactionDuringItsPreview(t *testing.T) {
	f, expected := newUndoFixture(t), map[string]string{"other": ""}
	// The preview of these keys exceeds the capacity of a pipe, and their values fit the first page of the scan.
	for index := range 8 {
		key := fmt.Sprint("jobs/", index, strings.Repeat("k", 20<<10))
		expected[key] = "value"
		commitOperations(t, f.client, clientv3.OpPut(key, "value"))
	}
	revision := commitOperations(t, f.client, clientv3.OpDelete("jobs/", clientv3.WithPrefix()))
	undo := cluster.BuildCommand(t.Context(), nil, "undo", "jobs/", fmt.Sprint(revision), "--yes", "--timeout", "1m", "--endpoints", f.address)
	undo.Stderr, undo.Env = t.Output(), append(undo.Env, "TMPDIR="+f.temporaryDirectory)
	preview := testutil.RequireResult(undo.StdoutPipe())(t)
	testutil.RequireNoError(t, undo.Start())
	testutil.RequireResult(preview.Read(make([]byte, 1)))(t)
	commitOperations(t, f.client, clientv3.OpPut("other", ""))
	testutil.WaitUntil(t, "the watch of undo has passed that put", func() bool {
		paths, _ := filepath.Glob(filepath.Join(f.temporaryDirectory, "*", "changes"))
		return len(paths) == 0 || testutil.RequireResult(os.Stat(paths[0]))(t).Size() > 0
	})
	f.compactHistory()
	testutil.RequireResult(io.Copy(io.Discard, preview))(t)
	testutil.RequireNoError(t, undo.Wait())
	requireValues(t, f.client, expected)
}

func TestUndoKeepsKeyThatHadLeaseWithinRange(t *testing.T) {
	f := newUndoFixture(t)
	lease := clientv3.LeaseID(grantLease(t, f.client))
	commitOperations(t, f.client, clientv3.OpPut("jobs/report", "pending"))
	firstRevision := commitOperations(t, f.client, clientv3.OpPut("jobs/report", "claimed", clientv3.WithLease(lease)))
	lastRevision := testutil.RequireResult(f.client.Revoke(t.Context(), lease))(t).Header.Revision
	for _, arguments := range []string{fmt.Sprint(firstRevision, "-", lastRevision), fmt.Sprint(firstRevision, " --overwrite")} {
		expectExit(t, f.startUndo(f.address, arguments), 2, "keep-leased\tjobs/report\n.*nothing written.*")
	}
	requireValues(t, f.client, map[string]string{})
}

func TestUndoRestoresValueAtRequestLimit(t *testing.T) {
	f := newUndoFixture(t)
	largeValue := strings.Repeat("v", 1536<<10-20)
	commitOperations(t, f.client, clientv3.OpPut("jobs/b", "small"))
	testutil.RequireResult(f.client.Put(t.Context(), "jobs/a", largeValue))(t)
	revision := commitOperations(t, f.client, clientv3.OpDelete("jobs/", clientv3.WithPrefix()))
	expectExit(t, f.startUndo(f.address, fmt.Sprint(revision)), 1, ".*1 are too large for a conditional write, such as jobs/a.*")
	requireValues(t, f.client, map[string]string{"jobs/b": "small"})
	expectExit(t, f.startUndo(f.address, fmt.Sprint(revision, " --force")), 0, ".*wrote 1 keys.*")
	requireValues(t, f.client, map[string]string{"jobs/a": largeValue, "jobs/b": "small"})
}

func TestUndoReportsKeyThatWriteWithUnknownOutcomeMayHaveRestored(t *testing.T) {
	t.Parallel()
	for name, isKilled := range map[string]bool{"Disconnected": false, "Killed": true} {
		t.Run(name, func(t *testing.T) {
			f, put := newUndoFixture(t), clientv3.OpPut
			if !isKilled {
				// A replica would resolve the outcome.
				f.address = f.cluster.StartProxy().ClientAddress
			}
			restores := []clientv3.Op{put("jobs/a", "former value"), put("jobs/b", "former value")}
			commitOperations(t, f.client, append(restores, put("jobs/c", "former value"))...)
			revision := fmt.Sprint(commitOperations(t, f.client, clientv3.OpDelete("jobs/", clientv3.WithPrefix())))
			undo, release := f.startHeldUndo("former value", revision)
			commitOperations(t, f.client, put("jobs/b", "later"), put("jobs/c", "later"))
			commitOperations(t, f.client, clientv3.OpDelete("jobs/", clientv3.WithPrefix()))
			commitOperations(t, f.client, put("jobs/c", "latest"))
			// This has the effect of the held write, had it committed without a response.
			commitOperations(t, f.client, restores...)
			if isKilled {
				undo.Kill()
				undo = f.startUndo(f.address, revision)
			}
			release(false)
			expectExit(t, undo, 1, ".*may have restored 1 keys that another client had deleted.*\n\tjobs/b\n?")
			requireValues(t, f.client, map[string]string{"jobs/a": "former value", "jobs/b": "former value", "jobs/c": "latest"})
		})
	}
}

func TestUndoRepeatsWriteThatCompactionOvertakes(t *testing.T) {
	f := newUndoFixture(t)
	commitOperations(t, f.client, clientv3.OpPut("jobs/a", "former value"))
	undo, release := f.startHeldUndo("former value", fmt.Sprint(commitOperations(t, f.client, clientv3.OpDelete("jobs/a"))))
	commitOperations(t, f.client, clientv3.OpPut("jobs/b", "later"))
	testutil.WaitUntil(t, "the watch of undo has passed that put", func() bool {
		paths, _ := filepath.Glob(filepath.Join(f.temporaryDirectory, "*", "changes"))
		return bytes.Contains(testutil.RequireResult(os.ReadFile(paths[0]))(t), []byte("jobs/b"))
	})
	f.compactHistory()
	release(true)
	expectExit(t, undo, 0, ".*wrote 1 keys.*")
	requireValues(t, f.client, map[string]string{"jobs/a": "former value", "jobs/b": "later", "other": ""})
}
