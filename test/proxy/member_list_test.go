package proxy

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestSynchronizedClientStaysOnItsProxy(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	rack, path, ctx := c.StartProxy(), filepath.Join(t.TempDir(), "s"), newContext(t)
	cluster.NewProcess(t, "host", "proxy", "--listen", "unix:"+path, "--endpoints", rack.ClientAddress).Start()
	for _, url := range []string{"http://" + rack.ClientAddress, "unix://" + path} {
		client := c.NewClient(url)
		if testutil.RequireNoError(t, client.Sync(ctx)); !slices.Equal(client.Endpoints(), []string{url}) {
			t.Errorf("the endpoints are %v, expected %s", client.Endpoints(), url)
		}
		testutil.RequireResult(client.Put(ctx, "key", ""))(t)
	}
	if output, err := cluster.RunQuorate("member", "list", "--endpoints", rack.ClientAddress); !strings.Contains(output, c.Replicas[0].ClientAddress) {
		t.Errorf("`member list` printed %q, %v, expected the replica's address", output, err)
	}
}
