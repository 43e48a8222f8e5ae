package objectstore

import (
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"quorate/internal/platform/clock"
	"quorate/internal/testutil"
)

// newPipeClient returns a client of handler on connections in memory, which synctest can wait for.
func newPipeClient(t *testing.T, handler http.HandlerFunc) *http.Client {
	listener := &pipeListener{conns: make(chan net.Conn), closed: t.Context().Done()}
	server := &http.Server{Handler: handler}
	go func() { _ = server.Serve(listener) }()
	transport := &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) {
		client, server := net.Pipe()
		listener.conns <- server
		return client, nil
	}}
	t.Cleanup(func() { server.Close() })
	return &http.Client{Transport: &progressTransport{next: transport, timeouts: map[requestKind]time.Duration{}}}
}

type pipeListener struct {
	conns  chan net.Conn
	closed <-chan struct{}
}

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *pipeListener) Close() error   { return nil }
func (l *pipeListener) Addr() net.Addr { return &net.UnixAddr{} }

func readResponse(client *http.Client) ([]byte, error) {
	response, err := client.Get("http://bucket.invalid/object")
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}

func requireStall(t *testing.T, err error, expectedTimeout time.Duration) {
	t.Helper()
	if stall, _ := errors.AsType[*clock.StallError](err); stall == nil || stall.Timeout != expectedTimeout {
		t.Fatalf("error is %v, expected no progress within %v", err, expectedTimeout)
	}
}

func TestRequestTimeoutAdaptsToSlowService(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := newPipeClient(t, func(_ http.ResponseWriter, request *http.Request) {
			clock.SleepUnlessDone(request.Context(), 3*minRequestTimeout)
		})
		for _, timeout := range []time.Duration{minRequestTimeout, 2 * minRequestTimeout} {
			_, err := readResponse(client)
			requireStall(t, err, timeout)
		}
		testutil.RequireResult(readResponse(client))(t)
	})
}

func TestDownloadEndsOnlyWithoutProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const byteCount = 100
		client := newPipeClient(t, func(writer http.ResponseWriter, request *http.Request) {
			for range byteCount {
				_, _ = writer.Write([]byte{0})
				writer.(http.Flusher).Flush()
				time.Sleep(minDownloadTimeout / 2)
			}
			<-request.Context().Done()
		})
		content, err := readResponse(client)
		requireStall(t, err, minDownloadTimeout)
		if len(content) != byteCount {
			t.Errorf("the client has read %d bytes, expected %d", len(content), byteCount)
		}
	})
}

// Opening or reading a FIFO without data blocks, as any call does on a mount whose server is lost.
func TestBlockedFileCallEndsWithContext(t *testing.T) {
	store := directoryStore{t.TempDir()}
	path := filepath.Join(store.root, "blocked")
	testutil.RequireNoError(t, syscall.Mkfifo(path, 0o600))
	newContext := func() context.Context {
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		t.Cleanup(cancel)
		return ctx
	}
	_, openErr := store.OpenObject(newContext(), "blocked")
	_, listErr := store.ListObjects(newContext(), "blocked", "")
	defer testutil.RequireResult(os.OpenFile(path, os.O_RDWR, 0))(t).Close()
	content, readErr := store.OpenObject(newContext(), "blocked")
	if readErr == nil {
		defer content.Close()
		_, readErr = io.ReadAll(content)
	}
	for _, err := range []error{openErr, listErr, readErr} {
		if !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("error is %v, expected that of the context", err)
		}
	}
}

func TestObjectsHaveGroupPermissionsOfRoot(t *testing.T) {
	defer syscall.Umask(syscall.Umask(0o022))
	for rootMode, expectedModes := range map[fs.FileMode][2]fs.FileMode{0o700: {0o700, 0o600}, 0o755: {0o750, 0o640}} {
		store := directoryStore{t.TempDir()}
		testutil.RequireNoError(t, os.Chmod(store.root, rootMode))
		testutil.RequireNoError(t, store.CreateObject(t.Context(), "log/object", nil))
		for index, name := range []string{"log", "log/object"} {
			if mode := testutil.RequireResult(os.Stat(filepath.Join(store.root, name)))(t).Mode().Perm(); mode != expectedModes[index] {
				t.Errorf("%s has the mode %o in a root of %o, expected %o", name, mode, rootMode, expectedModes[index])
			}
		}
	}
}

func TestGroupPermissionsIgnoreUmask(t *testing.T) {
	defer syscall.Umask(syscall.Umask(0o077))
	store := directoryStore{t.TempDir()}
	testutil.RequireNoError(t, os.Chmod(store.root, 0o750))
	testutil.RequireNoError(t, store.CreateObject(t.Context(), "log/object", nil))
	for name, expectedMode := range map[string]fs.FileMode{"log": 0o750, "log/object": 0o640} {
		if mode := testutil.RequireResult(os.Stat(filepath.Join(store.root, name)))(t).Mode().Perm(); mode != expectedMode {
			t.Errorf("%s has the mode %o, expected %o", name, mode, expectedMode)
		}
	}
}

func TestUploadsHaveChecksumForObjectLock(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test")
	const content = "content"
	checksum := md5.Sum([]byte(content))
	service := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Content-Md5") != base64.StdEncoding.EncodeToString(checksum[:]) {
			writer.WriteHeader(http.StatusBadRequest)
		}
	}))
	defer service.Close()
	store := testutil.RequireResult(Open("s3://bucket?region=test&endpoint=" + service.URL))(t)
	testutil.RequireNoError(t, store.CreateObject(t.Context(), "object", []byte(content)))
	testutil.RequireNoError(t, store.WriteObject(t.Context(), "object", strings.NewReader(content), int64(len(content))))
}
