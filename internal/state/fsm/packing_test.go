package fsm

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/internal/state/auth"
	"quorate/internal/wire"
)

// buildLockCommands returns an acquisition and a release of one session, a renewal, and a put with an option.
func buildLockCommands(t testing.TB) [][]byte {
	const leaseID = 0x1122334455667788
	m, number := newTestMachine(t), wire.WriteNumber{SessionID: 5, Secret: 0xaaaaaaaaaaaaaaaa, Sequence: 9, FirstUnanswered: 7}
	m.RaiseVersion(Version3)
	m.caller = auth.Identity{Name: "host-1.a", CredentialVersion: 4}
	acquire, release := buildTxn(&pb.PutRequest{Key: []byte("lock/1"), Value: []byte("v"), Lease: leaseID}), buildTxn(&pb.DeleteRangeRequest{Key: []byte("lock/2")})
	acquire.Compare, acquire.Failure = []*pb.Compare{{Key: []byte("lock/1"), Target: pb.Compare_CREATE}}, buildTxn(&pb.RangeRequest{Key: []byte("lock/1")}).Success
	release.Compare = []*pb.Compare{{Key: []byte("lock/2"), Target: pb.Compare_MOD, Result: pb.Compare_LESS, TargetUnion: &pb.Compare_ModRevision{ModRevision: 300}}}
	commands := [][]byte{append(AppendWriteNumber(nil, number), m.prepareCommand(acquire)...)}
	m.caller.Name = "host-22.a"
	number.Sequence++
	return append(commands, append(AppendWriteNumber(nil, number), m.prepareCommand(release)...),
		m.buildCommand(&pb.LeaseKeepAliveRequest{ID: leaseID}), m.buildCommand(&pb.PutRequest{Key: []byte("lock/2"), PrevKv: true}))
}

// The expected bytes are part of the log format.
func TestPackedCommandsHaveFixedEncoding(t *testing.T) {
	var packer Packer
	commands := append(buildLockCommands(t), []byte{byte(KindPut)})
	for index, expected := range []string{
		"6d" + "05aaaaaaaaaaaaaaaa0902" + "a400" + "0008686f73742d312e61" + "04" + "00066c6f636b2f31" + "0176" + "8877665544332211",
		"06" + "caac02" + "0b02023232" + "0a0132",
		"40" + "07" + "8877665544332211",
		"10" + "01" + "0a0a066c6f636b2f322001",
		"80" + "0101",
	} {
		if actual := hex.EncodeToString(packer.AppendPacked(nil, commands[index])); actual != expected {
			t.Errorf("packed command %d is %s, expected %s", index, actual, expected)
		}
	}
}

// describeCommand formats the fields that apply reads.
func describeCommand(c *command) string {
	description := fmt.Sprint(c.kind, c.isMalformed)
	if c.number.SessionID != 0 {
		description += fmt.Sprint(c.number)
	}
	if c.isMalformed {
		return description
	}
	if description += fmt.Sprint(string(c.name), " ", c.credentialVersion, c.estimate); c.condition.kind != 0 {
		description += fmt.Sprint(c.condition)
	}
	switch c.kind {
	case KindPut:
		return description + fmt.Sprint(c.put, c.requestErr)
	case KindDelete:
		return description + fmt.Sprint(c.deletion, c.requestErr)
	case KindLeaseRenew, KindLeaseRevoke:
		return description + fmt.Sprint(c.leaseID, c.requestErr)
	default:
		return description + string(c.request)
	}
}

func FuzzPackedCommands(f *testing.F) {
	seeds := buildLockCommands(f)
	f.Add(seeds[0], seeds[1], seeds[2], []byte{})
	f.Add(seeds[3], []byte{}, seeds[0], packCommands(seeds).Remaining)
	buildPut := func(text string) []byte {
		return AppendCommand(nil, KindPut, auth.Identity{Name: text[1:]}, wire.AppendBytes(nil, 1, []byte(text)))
	}
	for _, length := range []int{maxPackedKeyBytes - 1, maxPackedKeyBytes, maxPackedKeyBytes + 1} {
		common := strings.Repeat("k", length)
		f.Add(buildPut(common+"a"), buildPut(common+"b"), buildPut("c"+common), []byte{0, byte(KindPut), 0xff, 0xff, 0})
	}
	f.Fuzz(func(t *testing.T, first, second, third, packed []byte) {
		defer func() {
			switch cause := recover().(type) {
			case nil, unknownKindError:
			default:
				panic(cause)
			}
		}()
		var actual, expected command
		commands := [][]byte{first, second, third, first}
		unpacker := packCommands(commands)
		for _, data := range commands {
			expected.decodeCommand(data)
			if unpacker.unpackCommand(&actual); unpacker.IsMalformed || describeCommand(&actual) != describeCommand(&expected) {
				t.Fatalf("unpacked command is %s with isMalformed %t, expected %s", describeCommand(&actual), unpacker.IsMalformed, describeCommand(&expected))
			}
		}
		for unpacker.Remaining = packed; len(unpacker.Remaining) > 0 && !unpacker.IsMalformed; {
			unpacker.unpackCommand(&actual)
		}
	})
}

func TestPackedCommandsApplyAlikeInBatchesOfAnyLength(t *testing.T) {
	const commandCount = 2 * MaxDecodedCommands
	for _, batchLength := range []int{1, 2, 8, MaxDecodedCommands} {
		m := newTestMachine(t)
		var commands [][]byte
		for index := range commandCount {
			m.caller.Name = fmt.Sprint("host-", index/3)
			value := make([]byte, min(index%5, 1)*maxDecodedTxnBytes)
			commands = append(commands, m.buildCommand(&pb.PutRequest{Key: fmt.Append(nil, "prefix/", index, "/suffix"), Value: value}))
		}
		unpacker := packCommands(commands)
		for batch := range slices.Chunk(commands, batchLength) {
			for index, data := range batch {
				var expected command
				expected.decodeCommand(data)
				if m.DecodePacked(unpacker); describeCommand(&m.decoded[index]) != describeCommand(&expected) {
					t.Fatalf("batchLength %d: %q writes %q, expected %q and %q", batchLength, m.decoded[index].name, m.decoded[index].put.Key, expected.name, expected.put.Key)
				}
			}
			m.PrefetchState()
			m.ApplyDecoded(len(batch), nil)
		}
		m.requireKeyCount(commandCount)
	}
}
