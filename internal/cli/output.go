package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode/utf8"

	"github.com/spf13/cobra"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

// Exit codes of the client commands. Every other failure exits with 1.
const (
	exitConditionFailed exitCodeError = 2
	exitWatchCutOff     exitCodeError = 3
	exitLockTimeout     exitCodeError = 75
	exitLockLost        exitCodeError = 76
	exitCommandNotFound exitCodeError = 127
)

// reportFailure prints a message to the standard error and returns exitCode.
func reportFailure(command *cobra.Command, exitCode exitCodeError, format string, arguments ...any) error {
	fmt.Fprintf(command.ErrOrStderr(), "quorate: "+format+"\n", arguments...)
	return exitCode
}

// requireArguments is cobra.RangeArgs with an error that shows the usage.
func requireArguments(minCount, maxCount int) cobra.PositionalArgs {
	return func(command *cobra.Command, arguments []string) error {
		if len(arguments) < minCount || len(arguments) > maxCount {
			return fmt.Errorf("argument count is %d, expected `%s`", len(arguments), command.UseLine())
		}
		return nil
	}
}

// printJSON writes value as one line of JSON.
func printJSON[T any](output io.Writer, value T) error {
	encoder := json.NewEncoder(output)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

// quoteUnprintable returns data as it is if it is printable, and otherwise as a quoted
// string, so that stored bytes cannot break a line or control the terminal.
func quoteUnprintable(data []byte) string {
	text := string(data)
	if utf8.ValidString(text) && !strings.ContainsFunc(text, func(r rune) bool { return !strconv.IsPrint(r) }) {
		return text
	}
	return strconv.Quote(text)
}

// formatLease returns a lease ID in hexadecimal, as etcdctl does, or "" for no lease.
func formatLease(leaseID int64) string {
	if leaseID == 0 {
		return ""
	}
	return strconv.FormatInt(leaseID, 16)
}

// parseLease reads a result of formatLease from the flag flagName.
func parseLease(flagName, text string) (int64, error) {
	leaseID, err := strconv.ParseInt(text, 16, 64)
	if err != nil {
		return 0, fmt.Errorf("%s %q is not a hexadecimal lease ID", flagName, text)
	}
	return leaseID, nil
}

// keyValueJSON is the JSON form of a key. Bytes that are not UTF-8 go in the base64 fields.
type keyValueJSON struct {
	Key            *string `json:"key,omitempty"`
	KeyBase64      []byte  `json:"key_base64,omitempty"`
	Value          *string `json:"value,omitempty"`
	ValueBase64    []byte  `json:"value_base64,omitempty"`
	CreateRevision int64   `json:"create_revision,omitempty"`
	ModRevision    int64   `json:"mod_revision"`
	Version        int64   `json:"version,omitempty"`
	Lease          string  `json:"lease,omitempty"`
}

func convertKeyValue(keyValue *mvccpb.KeyValue, hasValue bool) keyValueJSON {
	converted := keyValueJSON{
		CreateRevision: keyValue.CreateRevision,
		ModRevision:    keyValue.ModRevision,
		Version:        keyValue.Version,
		Lease:          formatLease(keyValue.Lease),
	}
	converted.Key, converted.KeyBase64 = selectEncoding(keyValue.Key)
	if hasValue {
		converted.Value, converted.ValueBase64 = selectEncoding(keyValue.Value)
	}
	return converted
}

func selectEncoding(data []byte) (text *string, binary []byte) {
	if utf8.Valid(data) {
		return new(string(data)), nil
	}
	return nil, data
}

// newTableWriter aligns cells that are separated by tabs.
// maxAlignedBytes bounds the padding of a table's rows, which one long key would otherwise add to each.
const maxAlignedBytes = 1 << 10

// tableWriter leaves a row with long cells unaligned. Each write must hold whole cells of one row.
type tableWriter struct{ *tabwriter.Writer }

func newTableWriter(output io.Writer) tableWriter {
	return tableWriter{tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)}
}

func (w tableWriter) Write(row []byte) (int, error) {
	if bytes.LastIndexByte(row, '\t') <= maxAlignedBytes {
		return w.Writer.Write(row)
	}
	_, err := w.Writer.Write(bytes.ReplaceAll(row, []byte("\t"), []byte("  ")))
	return len(row), err
}

func formatSize(byteCount int64, isEstimated bool) string {
	if isEstimated {
		return "~" + formatBytes(byteCount)
	}
	return formatBytes(byteCount)
}
