package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// killAfterVerifiedWrite waits for replica's witness. A new leader can be ready before it has saved anything, because its followers are a majority.
func killAfterVerifiedWrite(t *testing.T, replica *cluster.Replica) {
	testutil.WaitUntil(t, replica.Name+" has a witness", func() bool {
		return len(testutil.RequireResult(filepath.Glob(filepath.Join(replica.WitnessDirectory, "*.witness")))(t)) > 0
	})
	replica.Kill()
}

// damageValue changes the first byte of value in replica's WAL.
func damageValue(t *testing.T, replica *cluster.Replica, value string) {
	for _, path := range testutil.RequireResult(filepath.Glob(filepath.Join(replica.DataDirectory, "wal", "*.wal")))(t) {
		content := testutil.RequireResult(os.ReadFile(path))(t)
		if offset := bytes.Index(content, []byte(value)); offset >= 0 {
			content[offset]++
			testutil.RequireNoError(t, os.WriteFile(path, content, 0o600))
			return
		}
	}
	t.Fatalf("the WAL of %s does not hold %q", replica.Name, value)
}

func TestDiskThatLostDataStaysRefusedAfterRestarts(t *testing.T) {
	t.Parallel()
	for reason, loseData := range map[string]func(t *testing.T, replica *cluster.Replica, oldDisk string){
		"WAL is damaged": func(t *testing.T, replica *cluster.Replica, _ string) {
			damageValue(t, replica, "value of key 0")
			replica.RemoveWitness()
		},
		"this machine had synced": func(_ *testing.T, replica *cluster.Replica, oldDisk string) { replica.RestoreDisk(oldDisk) },
	} {
		t.Run(reason, func(t *testing.T) {
			t.Parallel()
			c := cluster.Start(t, cluster.Options{})
			target, lagging, missing := c.Replicas[0], c.Replicas[1], c.Replicas[2]
			killAfterVerifiedWrite(t, target)
			oldDisk := target.CopyDisk()
			target.Start()
			c.WaitUntilReady()
			lagging.Stop()
			client := target.NewClient()
			for index := range 10 {
				putValue(t, client, fmt.Sprint(index), fmt.Sprint("value of key ", index))
			}
			target.Kill()
			missing.Kill()
			loseData(t, target, oldDisk)
			lagging.Start()
			trustArguments := []string{"recover", "trust-disk", "--data-dir", target.DataDirectory}
			for range 2 {
				target.Start()
				cluster.WaitUntil(t, "the replica reports the loss", func() error { return checkErrorText(target.CheckReady(), reason) })
				requireFailure(t, reason, cluster.RunQuorate, trustArguments...)
				target.Kill()
				requireFailure(t, reason, cluster.RunQuorate, trustArguments...)
			}
			restoreArguments := []string{"snapshot", "restore", target.DataDirectory, "--data-dir", filepath.Join(t.TempDir(), "data")}
			requireFailure(t, reason, cluster.RunQuorate, restoreArguments...)
			requireOutput(t, "wrote 0 keys", cluster.RunQuorate, append(restoreArguments, "--accept-data-loss")...)

			target.Start()
			missing.Start()
			c.WaitUntilReady()
			requireValue(t, target.NewClient(), "9", "value of key 9")
			killAfterVerifiedWrite(t, target)
			target.RemoveWitness()
			requireOutput(t, "is trusted", cluster.RunQuorate, trustArguments...)
		})
	}
}

func checkErrorText(err error, expectedText string) error {
	if text := fmt.Sprint(err); !strings.Contains(text, expectedText) {
		return fmt.Errorf("error is %s, expected one that contains %q", text, expectedText)
	}
	return nil
}

func TestDiskOfFormerClusterWithoutIdentityIsNotServed(t *testing.T) {
	t.Parallel()
	for _, lostFiles := range [][]string{{"identity.json"}, {"identity.json", "floor"}} {
		t.Run(fmt.Sprint(lostFiles), func(t *testing.T) {
			t.Parallel()
			c := cluster.Start(t, cluster.Options{})
			returning := c.Replicas[2]
			putValue(t, returning.NewClient(), "former", "value")
			killAfterVerifiedWrite(t, returning)
			killAll(c)
			formerDisk := returning.CopyDisk()
			for _, replica := range c.Replicas {
				replica.WipeDisk()
				replica.RemoveWitness()
			}
			c.StartAll()
			returning.Stop()
			for index := range 20 {
				putValue(t, c.Replicas[0].NewClient(), fmt.Sprint("current/", index), "value")
			}
			returning.RestoreDisk(formerDisk)
			for _, name := range lostFiles {
				testutil.RequireNoError(t, os.Truncate(filepath.Join(returning.DataDirectory, name), 1))
			}
			returning.Start()
			returning.WaitUntilReady()
			response := testutil.RequireResult(returning.NewClient().Get(newTestContext(t), "", clientv3.WithPrefix()))(t)
			if len(response.Kvs) != 20 || string(response.Kvs[19].Key) != "current/9" {
				t.Fatalf("%s serves %v, expected the 20 current keys", returning.Name, response.Kvs)
			}
			returning.WaitForLog("belong to another cluster")
		})
	}
}

func TestInspectRanksSurvivorsByTheirWholeLogs(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{})
	leader := c.WaitForLeader()
	older, newer := c.ListReplicasExcept(leader)[0], c.ListReplicasExcept(leader)[1]
	killAfterVerifiedWrite(t, older)
	revision := putValue(t, newer.NewClient(), "key", "value")
	leader.Kill()
	newer.Kill()
	type summary struct {
		Revision int64
		LogTerm  uint64 `json:"log_term"`
		LogIndex uint64 `json:"log_index"`
	}
	inspect := func(replica *cluster.Replica) (result summary) {
		output := requireOutput(t, "log_index", cluster.RunQuorate, "snapshot", "inspect", "--json", replica.DataDirectory)
		testutil.RequireNoError(t, json.Unmarshal([]byte(output), &result))
		return result
	}
	if low, high := inspect(older), inspect(newer); high.Revision != revision || high.LogTerm < max(low.LogTerm, 1) || high.LogIndex <= low.LogIndex {
		t.Fatalf("the survivor with revision %d has %+v, expected a later log than the other's %+v", revision, high, low)
	}
}
