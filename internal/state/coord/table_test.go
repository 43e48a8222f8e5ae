package coord

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"quorate/internal/kv"
)

var testNames = []string{"", "a", "a-", "a/b", "a/b/c", "ab", "b"}

func requireContenders(t *testing.T, description string, actual, expected []*Contender) {
	t.Helper()
	if !slices.Equal(actual, expected) {
		t.Fatalf("%s has %d contenders %v, expected %d: %v", description, len(actual), actual, len(expected), expected)
	}
}

func selectContenders(all []*Contender, isSelected func(*Contender) bool) []*Contender {
	selected := slices.DeleteFunc(slices.Clone(all), func(c *Contender) bool { return !isSelected(c) })
	slices.SortFunc(selected, CompareContenders)
	return selected
}

// changeRandomly returns the contenders of table after one change. Tokens are often equal or out of order.
func changeRandomly(random *rand.Rand, table *Table, all []*Contender, step int) []*Contender {
	leaseID := 1 + random.Int64N(3)
	choice := random.IntN(8)
	if len(all) == 0 || choice < 2+step/200%2*3 {
		key := fmt.Appendf(nil, "%s/%x", testNames[random.IntN(len(testNames))], random.IntN(40))
		if slices.ContainsFunc(all, func(c *Contender) bool { return bytes.Equal(c.Key, key) }) {
			return all
		}
		record := kv.KeyValue{Key: key, Lease: leaseID, CreateRevision: int64(1 + step/4 + random.IntN(3))}
		contender := NewContender(&record, []Origin{{Form: FormCoordination}, {Form: FormClientKey}}[choice%2])
		table.Insert(contender)
		return append(all, contender)
	}
	index := random.IntN(len(all))
	switch random.IntN(4) {
	case 0:
		table.SetLease(all[index], leaseID)
	case 1:
		all[index] = table.ReplaceOrigin(all[index], Origin{Form: FormServiceCall})
	default:
		table.Remove(all[index])
		return slices.Delete(all, index, index+1)
	}
	return all
}

func TestSearchesAgreeWithScanOfAllContenders(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	table := NewTable()
	var all []*Contender
	for step := range 4000 {
		all = changeRandomly(random, table, all, step)
		name := []byte(testNames[random.IntN(len(testNames))])
		leaseID := 1 + random.Int64N(3)
		after := Position{random.Int64N(int64(2 + step/4)), FormatKey(name, random.Int64N(40))}
		follows := func(c *Contender) bool { return c.GetPosition().Compare(after) > 0 }
		queue := selectContenders(all, func(c *Contender) bool { return bytes.Equal(c.GetName(), name) })
		requireContenders(t, "the queue", slices.Collect(table.ScanQueue(name, after)),
			selectContenders(queue, follows))
		requireContenders(t, "the lease", slices.Collect(table.ScanLease(leaseID, after)),
			selectContenders(all, func(c *Contender) bool { return c.Lease == leaseID && follows(c) }))
		requireContenders(t, "the moved part", slices.Collect(table.ScanMoved(name, leaseID, after)),
			selectContenders(queue, func(c *Contender) bool {
				return c.Lease == leaseID && follows(c) && !bytes.Equal(c.Key, FormatKey(name, leaseID))
			}))
		var inRange []*Contender
		for found := range table.ScanNames(name, []byte("ab"), nil) {
			inRange = slices.AppendSeq(inRange, table.ScanQueue(found, Position{}))
		}
		requireContenders(t, "the range", selectContenders(inRange, follows),
			selectContenders(all,
				func(c *Contender) bool { return kv.IsKeyInRange(c.GetName(), name, []byte("ab")) && follows(c) }))
		hasForm := func(c *Contender) bool { return c.Form == FormCoordination }
		if acquired := table.FindAcquired(name); (acquired != nil) != slices.ContainsFunc(queue, hasForm) {
			t.Fatalf("step %d: FindAcquired returned %v for the queue %v", step, acquired, queue)
		}
		isGranted := func(c *Contender) bool { return c.Form != FormClientKey }
		requireContenders(t, "the snapshot", selectContenders(table.TakeSnapshot().contenders, isGranted),
			selectContenders(all, isGranted))
	}
}

func TestListPrefixNames(t *testing.T) {
	table := NewTable()
	for _, name := range testNames {
		table.Insert(NewContender(&kv.KeyValue{Key: FormatKey([]byte(name), 1), Lease: 1}, Origin{Form: FormClientKey}))
	}
	for bound, expected := range map[string]string{
		"a": `[""]`, "a/b/c/1": `["a/b/c" "a/b" "a" ""]`, "a/c": `["a" ""]`, "abc": `["ab" "a" ""]`, "c": `[""]`,
	} {
		if actual := fmt.Sprintf("%q", table.ListPrefixNames([]byte(bound))); actual != expected {
			t.Errorf("the prefix names of %q are %s, expected %s", bound, actual, expected)
		}
	}
}

func TestHashOfBacklogDependsOnlyOnItsNamesAndTheirOrder(t *testing.T) {
	buildBacklog := func(names ...string) (backlog Backlog) {
		for _, name := range names {
			backlog.Push([]byte(name))
		}
		return backlog
	}
	backlog := buildBacklog("x", "a", "b", "a", "c")
	if first := backlog.Pop(); string(first) != "x" || backlog.hash != buildBacklog("a", "b", "c").hash {
		t.Errorf("after Pop returned %q, the hash differs from that of a new backlog with the other names", first)
	}
	if backlog.hash == buildBacklog("a", "c", "b").hash {
		t.Error("two orders have the same hash")
	}
}

func FuzzRestore(f *testing.F) {
	records := []kv.KeyValue{{Key: []byte("a/1"), Lease: 1, CreateRevision: 2, ContenderState: kv.ContenderBroken}}
	source := NewTable()
	source.Insert(NewContender(&records[0], Origin{Form: FormCoordination, User: "alice", BreakDeadline: 9}))
	source.Backlog.Push([]byte("b"))
	f.Add(encodeTable(source))
	f.Fuzz(func(t *testing.T, data []byte) {
		table := NewTable()
		if table.Restore(data, []*Contender{NewContender(&records[0], Origin{})}) != nil {
			return
		}
		restored := NewTable()
		err := restored.Restore(encodeTable(table), []*Contender{NewContender(&records[0], Origin{})})
		if err != nil || restored.GetHash() != table.GetHash() ||
			restored.Find(&records[0]).Origin != table.Find(&records[0]).Origin {
			t.Fatalf("a second restoration differs from the first; its error is %v", err)
		}
	})
}

func encodeTable(table *Table) (data []byte) {
	table.TakeSnapshot().Encode(func(part []byte) { data = append(data, part...) })
	return data
}
