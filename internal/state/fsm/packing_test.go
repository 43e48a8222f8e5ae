package fsm

import (
	"bytes"
	"encoding/hex"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/internal/state/auth"
	"quorate/internal/transport/wire"
)

// buildLockCommands returns an acquisition and a release of one session, a renewal, and a put with an option.
func buildLockCommands(t testing.TB) [][]byte {
	const leaseID = 0x1122334455667788
	m, number := newTestMachine(t), wire.WriteNumber{SessionID: 5, Secret: 0xaaaaaaaaaaaaaaaa, Sequence: 9, FirstUnanswered: 7}
	m.RaiseVersion(Version3)
	m.caller = auth.Identity{Name: "host-1", CredentialVersion: 4}
	acquire, release := buildTxn(&pb.PutRequest{Key: []byte("lock/1"), Value: []byte("v"), Lease: leaseID}), buildTxn(&pb.DeleteRangeRequest{Key: []byte("lock/2")})
	acquire.Compare, acquire.Failure = []*pb.Compare{{Key: []byte("lock/1"), Target: pb.Compare_CREATE}}, buildTxn(&pb.RangeRequest{Key: []byte("lock/1")}).Success
	release.Compare = []*pb.Compare{{Key: []byte("lock/2"), Target: pb.Compare_MOD, Result: pb.Compare_LESS, TargetUnion: &pb.Compare_ModRevision{ModRevision: 300}}}
	commands := [][]byte{append(AppendWriteNumber(nil, number), m.prepareCommand(acquire)...)}
	m.caller.Name = "host-2"
	number.Sequence++
	return append(commands, append(AppendWriteNumber(nil, number), m.prepareCommand(release)...),
		m.buildCommand(&pb.LeaseKeepAliveRequest{ID: leaseID}), m.buildCommand(&pb.PutRequest{Key: []byte("lock/2"), PrevKv: true}))
}

// The expected bytes are part of the log format.
func TestPackedCommandsHaveFixedEncoding(t *testing.T) {
	var packer Packer
	commands := append(buildLockCommands(t), []byte{0xff})
	for index, expected := range []string{
		"7d" + "05aaaaaaaaaaaaaaaa0902" + "a400" + "0006686f73742d31" + "04" + "00066c6f636b2f31" + "0176" + "8877665544332211",
		"16" + "caac02" + "050132" + "050132",
		"40" + "07" + "8877665544332211",
		"90" + "01" + "0600" + "022001",
		"03" + "01ff",
	} {
		if actual := hex.EncodeToString(packer.AppendPacked(nil, commands[index])); actual != expected {
			t.Errorf("packed command %d is %s, expected %s", index, actual, expected)
		}
	}
}

func FuzzPackedCommands(f *testing.F) {
	seeds := buildLockCommands(f)
	f.Add(seeds[0], seeds[1], seeds[2])
	f.Add(seeds[3], []byte{}, new(Packer).AppendPacked(nil, seeds[0]))
	f.Fuzz(func(t *testing.T, first, second, third []byte) {
		var packer, unpacker Packer
		var unpacked []byte
		for _, command := range [][]byte{first, second, third, first} {
			offset, scanner := len(unpacked), wire.Scanner{Remaining: packer.AppendPacked(nil, command)}
			if unpacked = unpacker.AppendUnpacked(unpacked, &scanner); scanner.IsMalformed || len(scanner.Remaining) > 0 || !bytes.Equal(unpacked[offset:], command) {
				t.Fatalf("unpacked command is %x with scanner %+v, expected %x", unpacked[offset:], scanner, command)
			}
		}
		for scanner := (wire.Scanner{Remaining: third}); len(scanner.Remaining) > 0; {
			unpacker.AppendUnpacked(nil, &scanner)
		}
	})
}
