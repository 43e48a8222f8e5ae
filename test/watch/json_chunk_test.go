package watch

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// python3-etcd3gw parses each chunk as a document, and stops silently at one that is incomplete.
func TestLargeJSONWatchResponseIsOneChunkForPython(t *testing.T) {
	t.Parallel()
	const keyCount, body = 4, `{"create_request":{"key":"YQ==","range_end":"Yg==","prev_kv":true}}`
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1, Flags: []string{"--memory-limit=256MiB"}})
	client := c.NewClient()
	for _, address := range []string{c.Replicas[0].ClientAddress, c.StartProxy().ClientAddress} {
		for index := range keyCount {
			putKey(t, client, fmt.Sprint("a", index), strings.Repeat("v", 1<<20))
		}
		conn := testutil.RequireResult(net.Dial("tcp", address))(t)
		testutil.RequireNoError(t, conn.SetDeadline(time.Now().Add(cluster.Timeout)))
		testutil.RequireResult(fmt.Fprintf(conn, "POST /v3/watch HTTP/1.1\r\nHost: localhost\r\nUser-Agent: python-requests/2.28.1\r\nContent-Length: %d\r\n\r\n%s", len(body), body))(t)
		reader := bufio.NewReader(conn)
		for testutil.RequireResult(reader.ReadString('\n'))(t) != "\r\n" {
			continue
		}
		readChunk := func() []byte {
			sizeLine := strings.TrimSpace(testutil.RequireResult(reader.ReadString('\n'))(t))
			chunk := make([]byte, testutil.RequireResult(strconv.ParseInt(sizeLine, 16, 32))(t)+int64(len("\r\n")))
			testutil.RequireResult(io.ReadFull(reader, chunk))(t)
			return chunk
		}
		readChunk()
		testutil.RequireResult(client.Delete(t.Context(), "a", clientv3.WithPrefix()))(t)
		var document struct{ Result struct{ Events []struct{} } }
		if err := json.Unmarshal(readChunk(), &document); err != nil || len(document.Result.Events) != keyCount {
			t.Errorf("the first chunk from %s has %d events and the error %v, expected %d events", address, len(document.Result.Events), err, keyCount)
		}
		conn.Close()
	}
}
