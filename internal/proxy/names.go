package proxy

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// deriveNames sets the names and the SocketPath of the proxy that listens on address. Both names include the boot's random ID, which other machines do not know.
//
// SocketName adds the network namespace of a port, or the directory of a Unix socket, in which only one process
// at a time has the address. AddressName omits both, and any routable IP address, since a replaced container has new ones.
func (o *Options) deriveNames(address net.Addr) (err error) {
	scopePath, localName, stableName := "/proc/self/ns/net", address.String(), address.String()
	if tcpAddress, isTCP := address.(*net.TCPAddr); isTCP && !tcpAddress.IP.IsLoopback() {
		stableName = strconv.Itoa(tcpAddress.Port)
	} else if !isTCP && !strings.HasPrefix(localName, "@") {
		stableName, err = filepath.Abs(localName)
		scopePath, localName = filepath.Dir(localName), filepath.Base(localName)
	}
	if address.Network() == "unix" {
		o.SocketPath = stableName
	}
	var scope unix.Stat_t
	bootID, readErr := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err = errors.Join(err, readErr, unix.Stat(scopePath, &scope)); err != nil {
		return fmt.Errorf("identify this proxy by its boot and %s: %w", scopePath, err)
	}
	socketHash := sha256.Sum256(fmt.Append(nil, string(bootID), scope.Dev, scope.Ino, "/", localName))
	addressHash := sha256.Sum256(append(bootID, stableName...))
	o.SocketName, o.AddressName = [16]byte(socketHash[:]), [16]byte(addressHash[:])
	return nil
}
