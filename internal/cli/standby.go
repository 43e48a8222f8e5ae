package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"time"

	"github.com/spf13/cobra"

	"quorate/internal/service/archive"
)

// standbySocketName is a Unix socket in the data directory of a standby, which only its own user can open.
// A connection carries one standbyRequest and one standbyResponse.
const standbySocketName = "standby.sock"

type standbyRequest struct {
	// Promotion is nil in a request for the status.
	Promotion *archive.PromotionOptions `json:"promotion,omitempty"`
	Revision  int64                     `json:"revision,omitempty"`
	// RestoreDelay is nil for the default.
	RestoreDelay *time.Duration `json:"restore_delay,omitempty"`
}

type standbyResponse struct {
	FormerClusterID string `json:"former_cluster_id,omitempty"`
	archive.StandbyStatus
	Restored *restoreResult `json:"restored,omitempty"`
	Warnings string         `json:"warnings,omitempty"`
	Error    string         `json:"error,omitempty"`
}

// getStandbySocketPath refers to the open directory, because the path of a socket has at most 107 bytes.
func getStandbySocketPath(directory *os.File) string {
	return fmt.Sprintf("/proc/self/fd/%d/%s", directory.Fd(), standbySocketName)
}

func newStandbyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "standby",
		Short: "Inspect and promote the standby on this machine",
		Long:  "Inspect and promote the standby on this machine, which `quorate serve --standby-of` runs. Use its user.",
	}
	command.AddCommand(newStandbyStatusCommand(), newStandbyPromoteCommand())
	return command
}

// standbyClient holds the flags that the subcommands share.
type standbyClient struct {
	dataDirectory string
	isJSON        bool
}

func addStandbyFlags(command *cobra.Command) *standbyClient {
	client := &standbyClient{}
	command.Flags().StringVar(&client.dataDirectory, "data-dir", defaultDataDirectory, "data directory of this member")
	command.Flags().BoolVar(&client.isJSON, "json", false, "print JSON")
	return client
}

func newStandbyStatusCommand() *cobra.Command {
	command := &cobra.Command{Use: "status", Short: "Show what a promotion would lose", Args: cobra.NoArgs}
	client := addStandbyFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error { return client.runRequest(command, standbyRequest{}) }
	return command
}

func newStandbyPromoteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "promote",
		Short: "Turn the standby into the first member of a new cluster",
		Long: "Turn the standby into the first member of a new cluster. Stop every replica of the former cluster first.\n" +
			"This is a restore: revisions start above all earlier ones, all locks end, and new locks and leased keys\n" +
			"are refused until the former holders must have stopped.",
		Args: cobra.NoArgs,
	}
	client := addStandbyFlags(command)
	request := standbyRequest{Promotion: &archive.PromotionOptions{}}
	command.Flags().BoolVar(&request.Promotion.IsForced, "force", false, "promote although the former cluster answers or its archive grows")
	command.Flags().BoolVar(&request.Promotion.AcceptsDataLoss, "accept-data-loss", false, "promote although the rest of the archive cannot be read")
	addRevisionFlag(command, &request.Revision)
	addRestoreDelayFlag(command, &request.RestoreDelay)
	command.RunE = func(command *cobra.Command, _ []string) error { return client.runRequest(command, request) }
	return command
}

func (c *standbyClient) runRequest(command *cobra.Command, request standbyRequest) error {
	response, err := c.sendRequest(command.Context(), request)
	if err != nil {
		return err
	}
	fmt.Fprint(command.ErrOrStderr(), response.Warnings)
	if c.isJSON {
		err = printJSON(command.OutOrStdout(), response)
	} else {
		response.printText(command.OutOrStdout())
	}
	if response.Error != "" {
		return errors.New(response.Error)
	}
	return err
}

func (c *standbyClient) sendRequest(ctx context.Context, request standbyRequest) (response standbyResponse, _ error) {
	directory, err := os.Open(c.dataDirectory)
	if err != nil {
		return response, fmt.Errorf("--data-dir: %w", err)
	}
	defer directory.Close()
	conn, err := net.Dial("unix", getStandbySocketPath(directory))
	if err != nil {
		return response, fmt.Errorf("no standby runs in %s, or it has been promoted: %w", c.dataDirectory, errors.Unwrap(err))
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if err := json.NewEncoder(conn).Encode(request); err != nil {
		return response, err
	}
	if err := json.NewDecoder(conn).Decode(&response); err != nil {
		return response, fmt.Errorf("the standby has not answered, and its log tells whether it was promoted: %w", err)
	}
	return response, nil
}

func (r *standbyResponse) printText(output io.Writer) {
	if r.FormerClusterID != "" {
		fmt.Fprintf(output, "the standby has revision %d of cluster %s, complete up to %s (%v ago)\n",
			r.Revision, r.FormerClusterID, archive.FormatTime(r.CompleteTime), time.Since(r.CompleteTime).Round(100*time.Millisecond))
		fmt.Fprintln(output, "a promotion loses the writes that the cluster acknowledged after that time")
		if r.HasEstimatedTime {
			fmt.Fprintln(output, estimatedTimeWarning)
		}
		if time.Until(r.CompleteTime) > time.Second {
			fmt.Fprintln(output, "warning: that time is in the future, so the clock of this machine or of the first site is wrong")
		}
	}
	if r.Problem != "" {
		fmt.Fprintf(output, "problem: %s\n", r.Problem)
	}
	if r.Restored != nil {
		r.Restored.printText(output)
	}
}
