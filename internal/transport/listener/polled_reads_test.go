package listener

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"quorate/internal/testutil"
	"quorate/internal/transport/certs"
	"quorate/internal/transport/reactor/reactortest"
	"quorate/internal/transport/rpc"
)

// polledFixture is a client's connection to a server that echoes each body. A response of net/http starts with
// "http ", and one of a poller with "poller ". The bodies "fail", "large", "invalid" and "hold" select other results.
type polledFixture struct {
	*testing.T
	server    *Server
	conn      net.Conn
	responses *bufio.Reader
	heldCalls chan rpc.Call
	// revocations is the result of Options.GetRevocations.
	revocations atomic.Pointer[revocationFlag]
}

// revocationFlag revokes all certificates or none.
type revocationFlag struct{ revokesAll bool }

func (r *revocationFlag) IsRevoked(string) bool { return r.revokesAll }

func (f *polledFixture) handleCall(flushQueue *rpc.FlushQueue, call rpc.Call, request []byte) {
	switch string(request) {
	case "fail":
		call.Fail(flushQueue, errors.New("failure"))
	case "large":
		call.Reply(flushQueue, make([]byte, maxPolledResponseBytes+1))
	case "hold":
		f.heldCalls <- call
	default:
		call.ReplyVectored(flushQueue, [][]byte{[]byte("poller "), request})
	}
}

// startPolledFixture returns once the connection is on a poller.
func startPolledFixture(t *testing.T, usesTLS bool) *polledFixture {
	f := &polledFixture{T: t, heldCalls: make(chan rpc.Call, 1)}
	f.revocations.Store(new(revocationFlag))
	router := rpc.NewRouter()
	router.HandleUnary("/test/Read", f.handleCall)
	options := Options{
		ServerOptions:  rpc.ServerOptions{Pollers: reactortest.StartGroup(t)},
		GetRevocations: func() Revocations { return f.revocations.Load() },
		HTTPHandler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			certificate := rpc.GetCallInfo(request.Context()).GetCertificate()
			if (request.TLS != nil) != usesTLS || (certificate != nil) != usesTLS {
				t.Errorf("request has TLS state %v and certificate %v, expected them: %v", request.TLS, certificate, usesTLS)
			}
			body, _ := io.ReadAll(request.Body)
			_, _ = writer.Write(append([]byte("http "), body...))
		}),
		ReadRoute: &ReadRoute{
			Path: "/read", Method: "/test/Read", ContentType: "text/plain",
			DescribeCall: func(request *http.Request) *rpc.CallDescription {
				return rpc.CopyCallInfo(rpc.GetCallInfo(request.Context()))
			},
			DecodeRequest: func(body []byte) ([]byte, error) {
				if string(body) == "invalid" {
					return nil, errors.New("invalid body")
				}
				return body, nil
			},
			AppendResponse: func(buffer, message []byte) ([]byte, error) { return append(buffer, message...), nil },
		},
	}
	generator := certs.Generator{Directory: t.TempDir(), Now: time.Now(), Validity: time.Hour}
	if usesTLS {
		files := testutil.RequireResult(generator.IssueServer("server", []string{"127.0.0.1"}))(t)
		options.TLSConfig = testutil.RequireResult(Security{TLS: files}.BuildTLSConfig(slog.Default()))(t)
	}
	f.server = NewServer(router, options)
	t.Cleanup(func() { f.server.Drain(0) })
	socket := testutil.RequireResult(net.Listen("tcp", "127.0.0.1:0"))(t)
	go func() { _ = f.server.Serve(socket) }()
	f.conn = testutil.RequireResult(net.Dial("tcp", socket.Addr().String()))(t)
	if usesTLS {
		files := testutil.RequireResult(generator.IssueClient("client"))(t)
		certificate := testutil.RequireResult(tls.LoadX509KeyPair(files.Certificate, files.Key))(t)
		//nolint:gosec // Only the server's view of the client matters.
		f.conn = tls.Client(f.conn, &tls.Config{InsecureSkipVerify: true, Certificates: []tls.Certificate{certificate}})
	}
	t.Cleanup(func() { _ = f.conn.Close() })
	testutil.RequireNoError(t, f.conn.SetDeadline(time.Now().Add(testutil.Timeout)))
	f.responses = bufio.NewReader(f.conn)
	f.requireMoveAfter(minRepeatedReads)
	return f
}

func runWithAndWithoutTLS(t *testing.T, name string, test func(f *polledFixture)) {
	for _, usesTLS := range []bool{false, true} {
		t.Run(fmt.Sprintf("%s/tls=%v", name, usesTLS), func(t *testing.T) {
			t.Parallel()
			test(startPolledFixture(t, usesTLS))
		})
	}
}

func formatRead(body string) string {
	const head = "POST /read HTTP/1.1\r\nHost: localhost\r\nAuthorization: first\r\nContent-Length: %d\r\n\r\n"
	return fmt.Sprintf(head, len(body)) + body
}

func (f *polledFixture) sendText(text string) {
	f.Helper()
	testutil.RequireResult(io.WriteString(f.conn, text))(f)
}

func (f *polledFixture) receiveResponse() (response *http.Response, body string) {
	f.Helper()
	response = testutil.RequireResult(http.ReadResponse(f.responses, nil))(f)
	return response, string(testutil.RequireResult(io.ReadAll(response.Body))(f))
}

func (f *polledFixture) requireResponse(expectedBody string) {
	f.Helper()
	response, body := f.receiveResponse() //nolint:bodyclose // It is read to its end.
	if body != expectedBody || response.Header.Get("X-Content-Type-Options") != "nosniff" {
		f.Fatalf("response has body %q and header %v, expected %q and nosniff", body, response.Header, expectedBody)
	}
}

func (f *polledFixture) requireMoveAfter(readCount int) {
	f.Helper()
	for range readCount {
		f.sendText(formatRead("early"))
		f.requireResponse("http early")
	}
	for _, body := range []string{"a", "b", "another length"} {
		f.sendText(formatRead(body))
		f.requireResponse("poller " + body)
	}
}

func (f *polledFixture) requireEnd() {
	f.Helper()
	if _, err := f.responses.ReadByte(); !errors.Is(err, io.EOF) {
		f.Fatalf("read returned %v, expected the end of the connection", err)
	}
}

func TestOtherRequestReturnsConnectionToNetHTTP(t *testing.T) {
	t.Parallel()
	replaceText := func(old, replacement string) string { return strings.Replace(formatRead("x"), old, replacement, 1) }
	for name, request := range map[string]string{
		"path":           replaceText("/read", "/write"),
		"credentials":    replaceText("first", "other"),
		"host":           replaceText("localhost", "127.0.0.1"),
		"further header": replaceText("Host", "Grpc-Timeout: 1S\r\nHost"),
		"chunked body":   replaceText("Content-Length: 1\r\n\r\nx", "Transfer-Encoding: chunked\r\n\r\n1\r\nx\r\n0\r\n\r\n"),
		"line feeds":     strings.ReplaceAll(formatRead("x"), "\r", ""),
	} {
		runWithAndWithoutTLS(t, name, func(f *polledFixture) {
			f.sendText(request)
			f.requireResponse("http x")
		})
	}
	for _, body := range []string{"fail", "large", "invalid"} {
		runWithAndWithoutTLS(t, body, func(f *polledFixture) {
			f.sendText(formatRead(body))
			f.requireResponse("http " + body)
			f.requireMoveAfter(2*minRepeatedReads - 1)
		})
	}
	runWithAndWithoutTLS(t, "other origin", func(f *polledFixture) {
		f.sendText(replaceText("Host", "Origin: http://other.test\r\nHost"))
		//nolint:bodyclose // It is read to its end.
		if response, _ := f.receiveResponse(); response.StatusCode != http.StatusForbidden {
			f.Errorf("status is %d, expected %d", response.StatusCode, http.StatusForbidden)
		}
	})
}

func TestPipelinedRequestsKeepTheirOrderAcrossMoves(t *testing.T) {
	t.Parallel()
	runWithAndWithoutTLS(t, "pipeline", func(f *polledFixture) {
		var bodies []string
		var requests strings.Builder
		for index := range 2000 {
			body := fmt.Sprint("request ", index)
			if index%150 == 3 {
				body = "fail"
			}
			bodies = append(bodies, body)
			requests.WriteString(formatRead(body))
		}
		go func() { _, _ = io.WriteString(f.conn, requests.String()) }()
		for _, expected := range bodies {
			//nolint:bodyclose // It is read to its end.
			if _, body := f.receiveResponse(); body != "http "+expected && body != "poller "+expected {
				f.Fatalf("response is %q, expected that to %q", body, expected)
			}
		}
	})
}

func TestEmptyLineAfterBodyIsIgnored(t *testing.T) {
	t.Parallel()
	runWithAndWithoutTLS(t, "empty line", func(f *polledFixture) {
		f.sendText(formatRead("first") + "\r\n")
		f.requireResponse("poller first")
		f.sendText(formatRead("second"))
		f.requireResponse("poller second")
		f.sendText("\r\n" + formatRead("fail"))
		f.requireResponse("http fail")
	})
}

func TestIncompleteRequestIsAnswered(t *testing.T) {
	t.Parallel()
	runWithAndWithoutTLS(t, "timeout", func(f *polledFixture) {
		request := formatRead("late")
		f.sendText(request[:len(request)-1])
		testutil.WaitUntil(f, "the connection has left the poller", func() bool {
			return len(f.server.polledReads.listConnections()) == 0
		})
		f.sendText(request[len(request)-1:])
		f.requireResponse("http late")
	})
}

func TestClosedConnectionAbandonsPolledCall(t *testing.T) {
	t.Parallel()
	runWithAndWithoutTLS(t, "close", func(f *polledFixture) {
		f.sendText(formatRead("hold"))
		call := <-f.heldCalls
		testutil.RequireNoError(f, f.conn.Close())
		testutil.WaitUntil(f, "the call is abandoned", call.IsAbandoned)
		call.Reply(new(rpc.FlushQueue), []byte("unused"))
	})
}

func TestShutdownWaitsForPolledCall(t *testing.T) {
	t.Parallel()
	runWithAndWithoutTLS(t, "idle", func(f *polledFixture) {
		testutil.RequireNoError(f, f.server.Shutdown(testutil.NewContext(f)))
		f.requireEnd()
	})
	runWithAndWithoutTLS(t, "busy", func(f *polledFixture) {
		f.sendText(formatRead("hold"))
		call := <-f.heldCalls
		result := make(chan error)
		go func() { result <- f.server.Shutdown(testutil.NewContext(f)) }()
		testutil.WaitUntil(f, "the connection is draining", call.(*polledCall).connection.isDraining.Load)
		call.Reply(new(rpc.FlushQueue), []byte("held"))
		f.requireResponse("held")
		f.requireEnd()
		testutil.RequireNoError(f, <-result)
	})
}

func TestPolledConnectionIsRedirectedAfterHandover(t *testing.T) {
	t.Parallel()
	runWithAndWithoutTLS(t, "handover", func(f *polledFixture) {
		f.server.HandOver()
		f.sendText(formatRead("x"))
		//nolint:bodyclose // It is read to its end.
		if response, _ := f.receiveResponse(); response.StatusCode != http.StatusTemporaryRedirect {
			f.Errorf("status is %d, expected %d", response.StatusCode, http.StatusTemporaryRedirect)
		}
	})
}

func TestRevocationClosesPolledAndReturnedConnections(t *testing.T) {
	t.Parallel()
	polled := startPolledFixture(t, true)
	returned := startPolledFixture(t, true)
	returned.sendText(formatRead("fail"))
	returned.requireResponse("http fail")
	for _, f := range []*polledFixture{polled, returned} {
		f.revocations.Store(&revocationFlag{revokesAll: true})
		f.requireEnd()
	}
}
