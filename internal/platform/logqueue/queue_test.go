package logqueue

import (
	"bufio"
	"fmt"
	"io"
	"testing"

	"quorate/internal/testutil"
)

func TestStalledReaderGetsQueuedLinesInOrderAndTheDroppedCount(t *testing.T) {
	const lineBytes, droppedCount = 1024, 7
	reader, writer := io.Pipe()
	var queue *Queue
	queue = New(writer, func(lineCount int) { fmt.Fprintln(queue, "dropped", lineCount) })
	var lines []string
	for index := range maxQueuedBytes/lineBytes + droppedCount {
		lines = append(lines, fmt.Sprintf("%*d\n", lineBytes-1, index))
		fmt.Fprint(queue, lines[index])
	}
	input := bufio.NewReader(reader)
	for _, expected := range append(lines[:len(lines)-droppedCount], fmt.Sprintln("dropped", droppedCount)) {
		if actual := testutil.RequireResult(input.ReadString('\n'))(t); actual != expected {
			t.Fatalf("line is %q, expected %q", actual, expected)
		}
	}
}
