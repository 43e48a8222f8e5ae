package cli

import (
	"cmp"
	"fmt"
	"io"
	"log/slog"
	"math"
	"os"
	"os/signal"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"google.golang.org/grpc/grpclog"

	"quorate/internal/platform/logqueue"
	"quorate/internal/service/watch"
	"quorate/internal/transport/listener"
	"quorate/internal/transport/netaddr"
)

// logFlags are the logging flags of the commands that run a server.
type logFlags struct {
	level  slog.Level
	format string
}

func (f *logFlags) addFlags(flags *pflag.FlagSet) {
	flags.TextVar(&f.level, "log-level", slog.LevelInfo, "lowest `level` to log: debug, info, warn or error")
	addChoiceFlag(flags, &f.format, "log-format", "log format", "text", "json")
}

// buildLogger also turns the errors of gRPC's libraries into debug records. They report each client that has gone.
// From here on, no state of the standard error's reader blocks, stops or kills the process.
func (f *logFlags) buildLogger(command *cobra.Command) *slog.Logger {
	signal.Ignore(syscall.SIGPIPE, syscall.SIGTTOU)
	var handler slog.Handler
	queue := logqueue.New(os.Stderr, func(lineCount int) {
		slog.New(handler).Error("dropped log lines that the standard error did not accept", "count", lineCount)
	})
	command.Root().SetErr(queue)
	options := &slog.HandlerOptions{Level: f.level}
	if handler = slog.NewTextHandler(queue, options); f.format == "json" {
		handler = slog.NewJSONHandler(queue, options)
	}
	grpclog.SetLoggerV2(grpclog.NewLoggerV2(io.Discard, io.Discard, slog.NewLogLogger(handler, slog.LevelDebug).Writer()))
	return slog.New(handler)
}

// addListenerFlags adds the flags that protect a client port.
func addListenerFlags(flags *pflag.FlagSet, security *listener.Security, allowedHosts *[]string, healthAddress *string) {
	flags.StringVar(healthAddress, "listen-health", "", "further address that serves only /livez, /readyz, /health and /metrics, without TLS")
	flags.StringVar(&security.TLS.Certificate, "cert-file", "", "TLS certificate of the client port")
	flags.StringVar(&security.TLS.Key, "key-file", "", "key of --cert-file")
	flags.StringVar(&security.TLS.TrustedCA, "trusted-ca-file", "", "require client certificates that this CA signed")
	flags.BoolVar(&security.IsInsecure, "insecure", false, "allow a non-loopback listener without authenticated TLS")
	addAllowedHostsFlag(flags, allowedHosts)
}

func addAllowedHostsFlag(flags *pflag.FlagSet, allowedHosts *[]string) {
	flags.Var(netaddr.NewListFlag(allowedHosts), "allowed-hosts", "further DNS names that plaintext HTTP requests may use in Host")
}

func addWatchFlags(flags *pflag.FlagSet, stallTimeout, progressInterval *time.Duration) {
	flags.DurationVar(stallTimeout, "watch-stall-timeout", watch.DefaultStallTimeout, "delay at which a watch that is behind is cut off")
	flags.DurationVar(progressInterval, "watch-progress-interval", watch.DefaultProgressInterval, "period of progress notices for idle watches that ask for them")
}

// choiceFlag is a string flag with a fixed set of values.
type choiceFlag struct {
	value   *string
	choices []string
}

// addChoiceFlag adds a flag whose default is its first choice.
func addChoiceFlag(flags *pflag.FlagSet, value *string, name, usage string, choices ...string) {
	*value = choices[0]
	flags.Var(choiceFlag{value: value, choices: choices}, name, usage)
}

func (f choiceFlag) String() string { return *f.value }
func (f choiceFlag) Type() string   { return strings.Join(f.choices, "|") }

func (f choiceFlag) Set(text string) error {
	if !slices.Contains(f.choices, text) {
		return fmt.Errorf("expected %s", strings.Join(f.choices, " or "))
	}
	*f.value = text
	return nil
}

// zoneFlag is the name of a zone, or "" for none.
type zoneFlag string

const maxZoneBytes = 63

func addZoneFlag(flags *pflag.FlagSet, zone *string) {
	flags.Var((*zoneFlag)(zone), "zone", "availability zone of this machine; a proxy reads and watches in its own while that has a healthy upstream")
}

func (z *zoneFlag) Type() string   { return "name" }
func (z *zoneFlag) String() string { return string(*z) }

func (z *zoneFlag) Set(text string) error {
	name := strings.TrimSpace(text)
	if len(name) > maxZoneBytes || !utf8.ValidString(name) || strings.ContainsFunc(name, func(r rune) bool { return r == ',' || !unicode.IsPrint(r) }) {
		return fmt.Errorf("expected one zone name of at most %d bytes, with printable characters other than commas", maxZoneBytes)
	}
	*z = zoneFlag(name)
	return nil
}

// byteSize is a flag value such as 512MiB.
type byteSize int64

var byteUnits = []string{"B", "KiB", "MiB", "GiB", "TiB"}

func (s *byteSize) Type() string { return "size" }

func (s *byteSize) String() string {
	// The help text omits a default of "0".
	if *s == 0 {
		return "0"
	}
	return formatBytes(int64(*s))
}

func formatBytes(byteCount int64) string {
	value, unit := float64(byteCount), 0
	for ; value >= 1024 && unit < len(byteUnits)-1; unit++ {
		value /= 1024
	}
	return strings.TrimSuffix(fmt.Sprintf("%.1f", value), ".0") + byteUnits[unit]
}

func (s *byteSize) Set(text string) error {
	number := strings.TrimRight(text, "BKMGTi")
	unit := slices.Index(byteUnits, cmp.Or(text[len(number):], "B"))
	value, err := strconv.ParseFloat(strings.TrimSpace(number), 64)
	value = math.Ldexp(value, 10*unit)
	if unit < 0 || err != nil || !(value >= 1 && value < 1<<62) {
		return fmt.Errorf("expected a positive number with an optional unit (%s)", strings.Join(byteUnits, ", "))
	}
	*s = byteSize(value)
	return nil
}
