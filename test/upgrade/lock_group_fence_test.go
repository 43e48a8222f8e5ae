package upgrade

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// At cluster version 5 a group can end in parts, so its first key does not stand for the others.
func TestPutComparesWholeLockGroupUntilFinalization(t *testing.T) {
	t.Parallel()
	c := coordinationRelease.startCluster(t, cluster.Options{ReplicaCount: 1})
	restartAll(c, nil)
	arguments := []string{"lock", "--ttl", "10m"}
	for index := range 128 {
		arguments = append(arguments, fmt.Sprint("name", index))
	}
	flags := c.BuildClientFlags(c.GetEndpoints()...)
	put := cluster.BuildCommand(t.Context(), nil, slices.Concat([]string{"put", "key", "value", "--if-absent"}, flags)...)
	arguments = slices.Concat(arguments, flags, []string{"--"}, put.Args)
	if _, err := cluster.RunQuorate(arguments...); err == nil || !strings.Contains(err.Error(), "129 comparisons, 128 of them for locks") {
		t.Errorf("the put at version 5 returned %v, expected the refusal of 129 comparisons", err)
	}
	finalizeUpgrade(t, c)
	testutil.RequireResult(cluster.RunQuorate(arguments...))(t)
}
