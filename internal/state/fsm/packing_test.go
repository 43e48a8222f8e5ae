package fsm

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/internal/state/auth"
	"quorate/internal/state/command"
	"quorate/internal/wire"
)

// buildLockCommands returns an acquisition and a release of one session, a renewal, and a put with an option.
func buildLockCommands(t testing.TB) [][]byte {
	const leaseID = 0x1122334455667788
	m, number := newTestMachine(t), wire.WriteNumber{SessionID: 5, Secret: 0xaaaaaaaaaaaaaaaa, Sequence: 9, FirstUnanswered: 7}
	m.RaiseVersion(VersionQuotas)
	m.caller = auth.Identity{Name: "host-1.a", CredentialVersion: 4}
	acquire, release := buildTxn(&pb.PutRequest{Key: []byte("lock/1"), Value: []byte("v"), Lease: leaseID}), buildTxn(&pb.DeleteRangeRequest{Key: []byte("lock/2")})
	acquire.Compare, acquire.Failure = []*pb.Compare{{Key: []byte("lock/1"), Target: pb.Compare_CREATE}}, buildTxn(&pb.RangeRequest{Key: []byte("lock/1")}).Success
	release.Compare = []*pb.Compare{{Key: []byte("lock/2"), Target: pb.Compare_MOD, Result: pb.Compare_LESS, TargetUnion: &pb.Compare_ModRevision{ModRevision: 300}}}
	commands := [][]byte{append(command.AppendWriteNumber(nil, number), m.prepareCommand(acquire)...)}
	m.caller.Name = "host-22.a"
	number.Sequence++
	return append(commands, append(command.AppendWriteNumber(nil, number), m.prepareCommand(release)...),
		m.buildCommand(&pb.LeaseKeepAliveRequest{ID: leaseID}), m.buildCommand(&pb.PutRequest{Key: []byte("lock/2"), PrevKv: true}))
}

// The expected bytes are part of the log format.
func TestPackedCommandsHaveFixedEncoding(t *testing.T) {
	var packer command.Packer
	commands := append(buildLockCommands(t), []byte{byte(command.KindPut)})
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
func describeCommand(c *command.Decoded) string {
	description := fmt.Sprint(c.Kind, c.IsMalformed)
	if c.Number.SessionID != 0 {
		description += fmt.Sprint(c.Number)
	}
	if c.IsMalformed {
		return description
	}
	if description += fmt.Sprint(string(c.Name), " ", c.CredentialVersion, c.Estimate); c.Condition.Kind != 0 {
		description += fmt.Sprint(c.Condition)
	}
	switch c.Kind {
	case command.KindPut:
		return description + fmt.Sprint(c.Put, c.RequestErr)
	case command.KindDelete:
		return description + fmt.Sprint(c.Deletion, c.RequestErr)
	case command.KindLeaseRenew, command.KindLeaseRevoke:
		return description + fmt.Sprint(c.LeaseID, c.RequestErr)
	default:
		return description + string(c.Request)
	}
}

func FuzzPackedCommands(f *testing.F) {
	seeds := buildLockCommands(f)
	f.Add(seeds[0], seeds[1], seeds[2], []byte{})
	f.Add(seeds[3], []byte{}, seeds[0], packCommands(seeds).Remaining)
	buildPut := func(text string) []byte {
		return command.Append(nil, command.KindPut, auth.Identity{Name: text[1:]},
			wire.AppendBytes(nil, 1, []byte(text)))
	}
	for _, length := range []int{command.MaxPackedKeyBytes - 1, command.MaxPackedKeyBytes, command.MaxPackedKeyBytes + 1} {
		common := strings.Repeat("k", length)
		f.Add(buildPut(common+"a"), buildPut(common+"b"), buildPut("c"+common),
			[]byte{0, byte(command.KindPut), 0xff, 0xff, 0})
	}
	f.Fuzz(func(t *testing.T, first, second, third, packed []byte) {
		defer func() {
			switch cause := recover().(type) {
			case nil, command.UnknownKindError:
			default:
				panic(cause)
			}
		}()
		var actual, expected command.Decoded
		commands := [][]byte{first, second, third, first}
		unpacker := packCommands(commands)
		for _, data := range commands {
			expected.Decode(data)
			if unpacker.UnpackCommand(&actual); unpacker.IsMalformed || describeCommand(&actual) != describeCommand(&expected) {
				t.Fatalf("unpacked command is %s with isMalformed %t, expected %s", describeCommand(&actual), unpacker.IsMalformed, describeCommand(&expected))
			}
		}
		for unpacker.Remaining = packed; len(unpacker.Remaining) > 0 && !unpacker.IsMalformed; {
			unpacker.UnpackCommand(&actual)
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
			value := make([]byte, min(index%5, 1)*command.MaxDecodedTxnBytes)
			commands = append(commands, m.buildCommand(&pb.PutRequest{Key: fmt.Append(nil, "prefix/", index, "/suffix"), Value: value}))
		}
		unpacker := packCommands(commands)
		for batch := range slices.Chunk(commands, batchLength) {
			for index, data := range batch {
				var expected command.Decoded
				expected.Decode(data)
				if m.DecodePacked(unpacker); describeCommand(&m.decoded[index]) != describeCommand(&expected) {
					t.Fatalf("batchLength %d: %q writes %q, expected %q and %q", batchLength, m.decoded[index].Name, m.decoded[index].Put.Key, expected.Name, expected.Put.Key)
				}
			}
			m.PrefetchState()
			m.ApplyDecoded(len(batch), nil)
		}
		m.requireKeyCount(commandCount)
	}
}
