package clients

import (
	"syscall"
	"testing"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

func TestObserverPrintsNoWaiter(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{ReplicaCount: 1})
	stock := c.NewClient()
	first := startCommand(t, c, "elect", "scheduler", "first", "--ttl", "10m")
	observer := startCommand(t, c, "elect", "scheduler", "--observe")
	observer.WaitForLog("first")
	first.WaitForLog("first")
	first.Stop()
	testutil.RequireResult(tryLock(t.Context(), stock, "scheduler", grantLease(t, stock)))(t)
	waiter := startCommand(t, c, "elect", "scheduler", "waiter", "--ttl", "10m")
	waitForContenderCount(t, stock, "scheduler", 1)
	startCommand(t, c, "elect", "scheduler", "second", "--ttl", "10m")
	waitForContenderCount(t, stock, "scheduler", 2)
	waiter.SendSignal(syscall.SIGTERM)
	waiter.WaitForExit()
	testutil.RequireResult(stock.Delete(t.Context(), "scheduler"))(t)
	observer.WaitForLog("second")
	observer.SendSignal(syscall.SIGINT)
	expectExit(t, observer, 0, `2\tfirst\n\d+\tsecond`)
}

func TestElectPrintsBinaryValueInBase64(t *testing.T) {
	t.Parallel()
	leader := startCommand(t, cluster.Start(t, cluster.Options{ReplicaCount: 1}), "elect", "scheduler", "\xff\xfe", "--json", "--ttl", "10m")
	leader.WaitForLog("}")
	leader.SendSignal(syscall.SIGINT)
	expectExit(t, leader, 0, `\{"fencing_token":2,"key":"scheduler/\w+","value_base64":"//4="\}`)
}
