package fault

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"slices"
	"testing"
	"time"

	"quorate/internal/testutil"
	"quorate/test/cluster"
)

// buildClockFunction returns the machine code of a clock_gettime that adds offset to CLOCK_REALTIME.
func buildClockFunction(offset time.Duration) []byte {
	code := []byte{
		0xb8, 228, 0, 0, 0, // mov eax, SYS_clock_gettime
		0x0f, 0x05, // syscall
		0x85, 0xff, // test edi, edi
		0x75, 7, // jnz to the ret
		0x48, 0x81, 0x06, // add qword [rsi], seconds
	}
	return append(binary.LittleEndian.AppendUint32(code, uint32(offset/time.Second)), 0xc3) // ret
}

// setWallClockOffset shifts time.Now in one child process until it exits. Go reads the clock through the vDSO, so libfaketime
// has no effect, and time namespaces omit CLOCK_REALTIME. The writes go to the child's private copy of the vDSO, as a breakpoint does.
func setWallClockOffset(t testing.TB, process *cluster.Process, offset time.Duration) {
	mappings := testutil.RequireResult(os.ReadFile(fmt.Sprintf("/proc/%d/maps", process.GetPID())))(t)
	var startAddress, endAddress int64
	testutil.RequireResult(fmt.Sscanf(string(regexp.MustCompile(`.* r-xp .*\[vdso\]`).Find(mappings)), "%x-%x", &startAddress, &endAddress))(t)
	memory := testutil.RequireResult(os.OpenFile(fmt.Sprintf("/proc/%d/mem", process.GetPID()), os.O_RDWR, 0))(t)
	defer memory.Close()
	image := make([]byte, endAddress-startAddress)
	testutil.RequireResult(memory.ReadAt(image, startAddress))(t)
	symbols := testutil.RequireResult(testutil.RequireResult(elf.NewFile(bytes.NewReader(image)))(t).DynamicSymbols())(t)
	index := slices.IndexFunc(symbols, func(symbol elf.Symbol) bool { return symbol.Name == "__vdso_clock_gettime" })
	if index < 0 {
		t.Fatal("the vDSO has no symbol __vdso_clock_gettime")
	}
	const jumpOpcode, jumpBytes = 0xe9, 5
	code := buildClockFunction(offset)
	// The code goes into the padding of the last page.
	entryAddress, codeAddress := startAddress+int64(symbols[index].Value), endAddress-int64(len(code))
	process.Pause()
	defer process.Resume()
	testutil.RequireResult(memory.WriteAt(code, codeAddress))(t)
	testutil.RequireResult(memory.WriteAt(binary.LittleEndian.AppendUint32([]byte{jumpOpcode}, uint32(codeAddress-entryAddress-jumpBytes)), entryAddress))(t)
}

// shiftWallClock waits until the Date header of endpoint shows offset.
func (h *harness) shiftWallClock(endpoint *cluster.Endpoint, offset time.Duration) {
	h.logStep("set the wall clock offset of %s to %v", endpoint.Name, offset)
	setWallClockOffset(h.t, endpoint.Process, offset)
	cluster.WaitUntil(h.t, endpoint.Name+" reports the shifted time", func() error {
		response, err := h.NewHTTPClient().Get(endpoint.GetURL("/livez"))
		if err != nil {
			return err
		}
		response.Body.Close()
		date, err := http.ParseTime(response.Header.Get("Date"))
		if err == nil && (time.Until(date)-offset).Abs() > time.Minute {
			return fmt.Errorf("date is %v, expected an offset of %v", date, offset)
		}
		return err
	})
}

func TestWallClockJumps(t *testing.T) {
	runScenario(t, func(h *harness) {
		if h.BuildTLSConfig("root") != nil {
			h.t.Skip("the offsets exceed the validity of the certificates")
		}
		const decade = 10 * 365 * 24 * time.Hour
		offsets := []time.Duration{time.Hour, -time.Hour, decade, -decade}
		endpoints := append([]*cluster.Endpoint{h.proxy}, h.rackProxies...)
		for _, replica := range h.Replicas {
			endpoints = append(endpoints, &replica.Endpoint)
		}
		// Every process takes every offset, each at another step than its neighbors.
		for step := range offsets {
			for index, endpoint := range endpoints {
				h.shiftWallClock(endpoint, offsets[(step+index)%len(offsets)])
			}
			h.holdFault(faultDuration)
		}
	})
}
