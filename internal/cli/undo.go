package cli

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/term"

	"quorate/client"
)

// maxTerminalRowCount is the number of keys of each action that the preview shows on a terminal.
const maxTerminalRowCount = 10

type undoOptions struct {
	*connectionOptions
	isConfirmed, shouldOverwrite, isForced, submitsItems, skipsItems bool
	ambiguousChoice                                                  string
	// The changes from firstRevision through lastRevision are undone.
	firstRevision, lastRevision int64
}

type undoRowJSON struct {
	Action    undoAction `json:"action"`
	Key       *string    `json:"key,omitempty"`
	KeyBase64 []byte     `json:"key_base64,omitempty"`
}

func newUndoCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "undo PREFIX REVISION[-LAST]",
		Short: "Put a prefix back as it was before a mistaken change",
		Long: "Undo what REVISION, or the revisions from it through LAST, changed under PREFIX. It lists the keys, and asks before it writes.\n" +
			"It keeps every key that was changed later, and every key with a lease. The exit code is 2 if it is not confirmed,\n" +
			"or has no key to write.\n" +
			"The audit log has the revision of each large delete, and `quorate watch --after-revision` shows any change.",
		Example: "  quorate undo config/ 4711\n  quorate undo config/ 4711-4802 --yes",
		Args:    requireArguments(2, 2),
	}
	options := &undoOptions{connectionOptions: addConnectionFlags(command)}
	command.Flags().BoolVar(&options.isConfirmed, "yes", false, "write without asking")
	command.Flags().BoolVar(&options.shouldOverwrite, "overwrite", false, "also undo all later changes")
	command.Flags().BoolVar(&options.isForced, "force", false, "also write the keys for which a concurrent change cannot be ruled out")
	command.Flags().BoolVar(&options.submitsItems, "submit-items", false,
		"submit the deleted items of queues again, also completed ones, in key order and with the default priority and limits")
	command.Flags().BoolVar(&options.skipsItems, "skip-items", false, "write the other keys although items of queues are omitted")
	command.Flags().Var(choiceFlag{value: &options.ambiguousChoice, choices: []string{ambiguousAsItems, ambiguousAsData}}, "ambiguous-items",
		"how to treat deleted keys from before cluster version 6 that may be items; needed only if the command lists any")
	options.setKeyCompletion(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		// An unset shell variable must not revert the whole store.
		if arguments[0] == "" {
			return errors.New("PREFIX is empty: name the prefix to put back")
		}
		if err := options.parseRevisions(arguments[1]); err != nil {
			return err
		}
		return options.runWithLibraryClient(command, func(store *client.Client) error {
			return options.runUndo(command, store, arguments[0])
		})
	}
	return command
}

func (o *undoOptions) parseRevisions(text string) error {
	first, last, isRange := strings.Cut(text, "-")
	if !isRange {
		last = first
	}
	var firstErr, lastErr error
	o.firstRevision, firstErr = strconv.ParseInt(strings.TrimSpace(first), 10, 64)
	o.lastRevision, lastErr = strconv.ParseInt(strings.TrimSpace(last), 10, 64)
	if cmp.Or(firstErr, lastErr) != nil || o.firstRevision < 2 || o.lastRevision < o.firstRevision {
		return fmt.Errorf("REVISION is %q, expected the revision of a change, which is 2 or more, or an ascending range such as 40-45", text)
	}
	return nil
}

func (o *undoOptions) runUndo(command *cobra.Command, store *client.Client, prefix string) error {
	ctx := command.Context()
	startKey, endKey := rangeQuery{key: prefix, isPrefix: true}.getBounds()
	current, err := store.Get(ctx, startKey, clientv3.WithRange(endKey), clientv3.WithLimit(1), clientv3.WithKeysOnly())
	if err != nil {
		return err
	}
	if o.lastRevision > current.Header.Revision {
		return fmt.Errorf("revision %d does not exist: the current one is %d", o.lastRevision, current.Header.Revision)
	}
	description := fmt.Sprintf("%x %q %d %d %t", current.Header.ClusterId, prefix, o.firstRevision, o.lastRevision, o.shouldOverwrite)
	if o.submitsItems {
		description += " items"
	}
	if o.ambiguousChoice != "" {
		description += " ambiguous=" + o.ambiguousChoice
	}
	directory, err := openUndoDirectory(description)
	if err != nil {
		return err
	}
	defer directory.Close()
	firstWatchedRevision := o.firstRevision
	if directory.hasSteps {
		fmt.Fprintf(command.ErrOrStderr(), "continuing the interrupted run whose values are in %s; remove that directory to start over\n", directory.lock.Name())
		// The checkpoint names the revision from which to continue, and no later change is undone.
		firstWatchedRevision = o.lastRevision
	} else if o.shouldOverwrite {
		o.lastRevision = current.Header.Revision
	}
	plan := &undoPlan{
		connectionOptions: o.connectionOptions, store: store, prefix: prefix, directory: directory,
		submitsItems: o.submitsItems, ambiguousChoice: o.ambiguousChoice,
	}
	if plan.file, err = directory.openSteps(); err != nil {
		return err
	}
	defer plan.file.Close()
	checkpoint, err := directory.openFile(undoChangesFileName)
	if err != nil {
		return err
	}
	defer checkpoint.Close()
	if plan.history, err = loadUndoHistory(checkpoint, firstWatchedRevision, o.lastRevision); err != nil {
		return err
	}
	plan.history.startWatch(ctx, store, prefix)
	// loadSteps can replace stopWatch.
	defer func() { plan.history.stopWatch() }()
	return o.runPlan(command, plan)
}

func (o *undoOptions) runPlan(command *cobra.Command, plan *undoPlan) error {
	counts, err := o.printPreview(command, plan)
	if errors.Is(err, rpctypes.ErrCompacted) {
		return fmt.Errorf("the state before revision %d has left the history (--history-size), so only a backup has it", o.firstRevision)
	} else if err != nil {
		return err
	}
	if len(counts) == 0 && !plan.directory.hasSteps {
		return reportFailure(command, exitConditionFailed, "nothing to undo: %q is the same before revision %d and after %d", plan.prefix, o.firstRevision, o.lastRevision)
	}
	fmt.Fprintf(command.ErrOrStderr(), "%d keys to restore, %d to revert and %d to delete; keeping %d that changed later (see --overwrite) and %d with a lease\n",
		counts[actionRestore], counts[actionRevert], counts[actionDelete], counts[actionKeepChanged], counts[actionKeepLeased])
	if counts[actionSubmit] > 0 {
		fmt.Fprintf(command.ErrOrStderr(), "%d items to submit again\n", counts[actionSubmit])
	}
	if counts[actionKeepOutcome] > 0 {
		fmt.Fprintf(command.ErrOrStderr(), "keeping %d dead letters and results of items that do not return\n", counts[actionKeepOutcome])
	}
	// Any write can push the omitted values out of the history, before a run with other flags reads them.
	if err := buildOmissionError(counts); err != nil && !o.skipsItems {
		return errors.Join(err, errors.New("nothing written: decide about those keys, or pass --skip-items to write only the others"))
	}
	if plan.stepCount == 0 && !plan.directory.hasSteps {
		return reportFailure(command, exitConditionFailed, "nothing written: every key is kept")
	}
	if plan.stepCount > 0 && !o.isConfirmed && !askForConfirmation(command) {
		return reportFailure(command, exitConditionFailed, "nothing written: pass --yes to write")
	}
	writer := &undoWriter{undoPlan: plan, isForced: o.isForced}
	err = writer.applySteps(command.Context(), newProgressPrinter(command, "writing", func(count int64) string { return strconv.FormatInt(count, 10) }))
	var uncertainKeys []string
	if err == nil {
		uncertainKeys, err = writer.findUncertainKeys(command.Context())
	}
	writtenCount, directoryPath := writer.writtenCount.Load(), plan.directory.lock.Name()
	switch {
	case err != nil:
		return fmt.Errorf("stopped after %d of %d keys; the same command continues, with the values in %s: %w", writtenCount, plan.stepCount, directoryPath, err)
	case writer.uncheckedCount > 0:
		return fmt.Errorf("wrote %d keys, but the changes since the interruption have left the history, so %d keys to restore may have been written and deleted since. "+
			"Add --force to restore them, from the values in %s", writtenCount, writer.uncheckedCount, directoryPath)
	case len(writer.oversizedKeys) > 0 && writer.isForced:
		return fmt.Errorf("wrote %d keys, but %d exceed the size limit of a write, such as %.200s. Their values remain in %s",
			writtenCount, len(writer.oversizedKeys), quoteUnprintable(writer.oversizedKeys[0]), directoryPath)
	case len(writer.oversizedKeys) > 0:
		return fmt.Errorf("wrote %d keys, but %d are too large for a conditional write, such as %.200s. Stop their writers and add --force to write them, from the values in %s",
			writtenCount, len(writer.oversizedKeys), quoteUnprintable(writer.oversizedKeys[0]), directoryPath)
	case len(uncertainKeys) > 0:
		return errors.Join(fmt.Errorf("the undo is complete, but a write with an unknown outcome may have restored %d keys that another client had deleted. "+
			"Delete those that must not exist:\n\t%s", len(uncertainKeys), strings.Join(uncertainKeys, "\n\t")), plan.directory.removeSteps())
	}
	fmt.Fprintf(command.ErrOrStderr(), "wrote %d keys; %d had been written since the preview\n", writtenCount, plan.stepCount-writtenCount)
	return plan.directory.removeSteps()
}

// printPreview builds plan, and returns the number of keys of each action.
func (o *undoOptions) printPreview(command *cobra.Command, plan *undoPlan) (map[undoAction]int, error) {
	// Flush returns the error of any earlier write.
	output, counts := bufio.NewWriter(command.OutOrStdout()), map[undoAction]int{}
	isTerminal := term.IsTerminal(int(os.Stdout.Fd()))
	reportKey := func(action undoAction, key []byte) {
		switch counts[action]++; {
		case o.isJSON:
			row := undoRowJSON{Action: action}
			row.Key, row.KeyBase64 = selectEncoding(key)
			_ = printJSON(output, row)
		case !isTerminal || counts[action] <= maxTerminalRowCount:
			fmt.Fprintf(output, "%s\t%s\n", action, quoteUnprintable(key))
		case counts[action] == maxTerminalRowCount+1:
			fmt.Fprintf(output, "%s\t... (redirect the output to list all)\n", action)
		}
	}
	var err error
	if plan.directory.hasSteps {
		err = plan.loadSteps(command.Context(), reportKey)
	} else {
		err = plan.buildSteps(command.Context(), o.firstRevision-1, o.lastRevision, reportKey)
	}
	return counts, cmp.Or(err, output.Flush())
}

func askForConfirmation(command *cobra.Command) bool {
	if !term.IsTerminal(int(os.Stdin.Fd())) {
		return false
	}
	fmt.Fprint(command.ErrOrStderr(), "Write these changes? [y/N] ")
	answers := make(chan string, 1)
	go func() {
		// A read error leaves the answer empty.
		answer, _ := bufio.NewReader(os.Stdin).ReadString('\n')
		answers <- strings.ToLower(strings.TrimSpace(answer))
	}()
	select {
	case answer := <-answers:
		return answer == "y" || answer == "yes"
	case <-command.Context().Done():
		return false
	}
}
