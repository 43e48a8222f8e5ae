package peer

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"
	"os"
	"strconv"
	"strings"
)

// Columns of /proc/net/tcp, which proc_net(5) describes.
const (
	localAddressColumn  = 1
	remoteAddressColumn = 2
	userColumn          = 7
	inodeColumn         = 9
)

// checkDialingUser applies Options.RequiresSameUser to an accepted connection.
func (t *Transport) checkDialingUser(conn net.Conn) error {
	if !t.options.RequiresSameUser {
		return nil
	}
	source, destination := convertAddress(conn.RemoteAddr()), convertAddress(conn.LocalAddr())
	return checkSocketOwner(source, func(local, remote netip.AddrPort) bool { return local == source && remote == destination })
}

// checkListeningUser applies Options.RequiresSameUser to a dialed connection, because any user can bind the port of a stopped replica.
// It examines the listener: the connection's other socket has no owner until it is accepted.
func (t *Transport) checkListeningUser(conn net.Conn) error {
	destination := convertAddress(conn.RemoteAddr())
	if !t.options.RequiresSameUser || !destination.Addr().IsLoopback() {
		return nil
	}
	return checkSocketOwner(destination, func(local, remote netip.AddrPort) bool {
		return remote.Port() == 0 && (local == destination || local.Addr().IsUnspecified())
	})
}

func convertAddress(address net.Addr) netip.AddrPort {
	converted := address.(*net.TCPAddr).AddrPort()
	return netip.AddrPortFrom(converted.Addr().Unmap(), converted.Port())
}

// checkSocketOwner returns nil if the first open socket with the port of address that isMatch selects belongs to this user or to root.
// It parses only the rows with that port, because the table has a row for each client connection.
func checkSocketOwner(address netip.AddrPort, isMatch func(local, remote netip.AddrPort) bool) error {
	port := fmt.Sprintf(":%04X ", address.Port())
	for _, path := range []string{"/proc/net/tcp", "/proc/net/tcp6"} {
		table, err := os.Open(path)
		if err != nil {
			return fmt.Errorf("find the user of %s: %w", address, err)
		}
		defer table.Close()
		for rows := bufio.NewScanner(table); rows.Scan(); {
			if !strings.Contains(rows.Text(), port) {
				continue
			}
			// A closed socket has the inode 0, and is listed as root's.
			row := strings.Fields(rows.Text())
			if len(row) <= inodeColumn || row[inodeColumn] == "0" || !isMatch(parseTableAddress(row[localAddressColumn]), parseTableAddress(row[remoteAddressColumn])) {
				continue
			}
			if user := row[userColumn]; user != "0" && user != strconv.Itoa(os.Geteuid()) {
				return fmt.Errorf("%s belongs to user ID %s, expected %d: replicas of different users need peer TLS, or --insecure", address, user, os.Geteuid())
			}
			return nil
		}
	}
	return fmt.Errorf("find the user of %s: /proc/net lists no such open socket", address)
}

// parseTableAddress decodes hexadecimal 32-bit words in host byte order, a colon and a hexadecimal port. Other text matches no address.
func parseTableAddress(text string) netip.AddrPort {
	var words []byte
	var port uint16
	if _, err := fmt.Sscanf(text, "%X:%X", &words, &port); err != nil {
		return netip.AddrPort{}
	}
	for offset := 0; offset+4 <= len(words); offset += 4 {
		binary.NativeEndian.PutUint32(words[offset:], binary.BigEndian.Uint32(words[offset:]))
	}
	address, _ := netip.AddrFromSlice(words)
	return netip.AddrPortFrom(address.Unmap(), port)
}
