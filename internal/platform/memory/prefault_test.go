package memory

import (
	"os"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"quorate/internal/testutil"
)

// A heap that grows slowly keeps a lead, which can end past the reservation.
func TestPagePastReservationIsNotPopulated(t *testing.T) {
	if (Reservation{0}).populatePage(pieceBytes) {
		t.Fatal("the page past the reservation was populated")
	}
}

func TestStartPrefaultStaysWithinReservationAndKeepsContent(t *testing.T) {
	mapping, err := unix.Mmap(-1, 0, 2*pieceBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	testutil.RequireNoError(t, err)
	defer func() { testutil.RequireNoError(t, unix.Munmap(mapping)) }()
	// A huge page could extend beyond the piece. A kernel without them refuses the advice.
	_ = unix.Madvise(mapping, unix.MADV_NOHUGEPAGE)
	reservation := Reservation{uintptr(unsafe.Pointer(&mapping[0]))}
	if !reservation.populatePage(0) {
		t.Skip("the kernel lacks MADV_POPULATE_WRITE")
	}
	mapping[pieceBytes-1] = 7
	countResidentBytes := func() (byteCount int) {
		pages := make([]byte, len(mapping)/os.Getpagesize())
		if _, _, errno := unix.Syscall(unix.SYS_MINCORE, reservation[0], uintptr(len(mapping)), uintptr(unsafe.Pointer(&pages[0]))); errno != 0 {
			t.Fatalf("mincore: %v", errno)
		}
		for _, page := range pages {
			byteCount += int(page&1) * os.Getpagesize()
		}
		return byteCount
	}
	reservation.StartPrefault(2 * pieceBytes)
	for deadline := time.Now().Add(time.Minute); countResidentBytes() < pieceBytes && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
	if residentBytes := countResidentBytes(); residentBytes != pieceBytes || mapping[pieceBytes-1] != 7 {
		t.Fatalf("%d bytes are resident and the last is %d, expected %d and 7", residentBytes, mapping[pieceBytes-1], pieceBytes)
	}
}
