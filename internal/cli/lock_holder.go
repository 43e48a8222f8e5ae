package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	clientv3 "go.etcd.io/etcd/client/v3"

	"quorate/client"
	"quorate/internal/supervisor"
)

const retryInterval = 100 * time.Millisecond

// waitOptions holds the flags of a command that waits for other clients.
type waitOptions struct {
	*connectionOptions
	waitTimeout time.Duration
	// ttl is also the interval of outage reports.
	ttl time.Duration
	// hasClusterAnswered means that the endpoints are right, so that a later wait outlasts an outage.
	hasClusterAnswered bool
}

func addWaitFlags(command *cobra.Command) *waitOptions {
	options := &waitOptions{connectionOptions: addConnectionFlags(command), ttl: client.DefaultTTL}
	command.Flags().DurationVar(&options.waitTimeout, "wait-timeout", 0, "exit with code 75 after waiting this long (default: no limit)")
	return options
}

// holderOptions holds the flags that lock, elect and `queue work` share.
type holderOptions struct {
	*waitOptions
	// hasExternalWork means that the protected work stops only after this process has exited.
	hasExternalWork   bool
	isSuspendable     bool
	releasesAtExit    bool
	suspensionTimeout time.Duration
	// wasInterruptedByKeyboard means that Ctrl-C has ended the last command of runUnderGuard.
	wasInterruptedByKeyboard bool
	// hasDiedOfInterrupt means that SIGINT has ended that command.
	hasDiedOfInterrupt bool
}

func addHolderFlags(command *cobra.Command) *holderOptions {
	options := &holderOptions{waitOptions: addWaitFlags(command)}
	command.Flags().DurationVar(&options.ttl, "ttl", client.DefaultTTL, "TTL of the lease: the time until a dead holder is replaced")
	return options
}

// acquireFunc has the signature of (*client.Client).Lock.
type acquireFunc func(locks *client.Client, ctx context.Context, name string) (*client.Lock, error)

func (o *holderOptions) openHolderClient() (*client.Client, error) {
	if err := cmp.Or(checkTTL(o.ttl), o.checkSuspensionFlags()); err != nil {
		return nil, err
	}
	if err := o.prepareConnection(); err != nil {
		return nil, err
	}
	config := o.buildLibraryConfig(o.ttl)
	config.SuspensionTimeout = o.suspensionTimeout
	// A lease keeps its first binding, and the guard does not exist yet.
	config.BindsSharedLeases = o.releasesAtExit
	return client.New(config)
}

// runAsHolder acquires the lock name, calls run, and releases the lock. Renewals continue after a signal, until run returns.
func (o *holderOptions) runAsHolder(
	command *cobra.Command, name string, acquire acquireFunc, run func(*client.Lock) error,
) error {
	locks, err := o.openHolderClient()
	if err != nil {
		return err
	}
	var lock *client.Lock
	defer func() {
		isUnconfirmed := lock != nil && errors.Is(context.Cause(lock.Context()), client.ErrLeaseUnconfirmed)
		if o.hasExternalWork && (isUnconfirmed || o.retainLostKey(locks, lock)) {
			// The rest of the TTL is for that work to stop.
			return
		}
		// After ErrLeaseUnconfirmed, the command has already reported that the cluster is unreachable.
		if err := locks.Close(); err != nil && !isUnconfirmed {
			fmt.Fprintln(command.ErrOrStderr(), "quorate:", err)
		}
	}()
	err = o.waitForName(command, locks, name, "was not acquired", func(ctx context.Context) (err error) {
		lock, err = acquire(locks, ctx, name)
		if err != nil && !errors.Is(err, context.DeadlineExceeded) {
			return fmt.Errorf("acquire %q: %w", name, err)
		}
		return err
	})
	if err != nil {
		return err
	}
	return run(lock)
}

// waitForName calls wait within --wait-timeout. timeoutText follows name in the report of a timeout.
func (o *waitOptions) waitForName(
	command *cobra.Command, locks *client.Client, name, timeoutText string, wait func(context.Context) error,
) error {
	if command.Flags().Changed("wait-timeout") && o.waitTimeout <= 0 {
		return fmt.Errorf("--wait-timeout is %v, expected a positive duration such as 1s: omit it to wait without a limit", o.waitTimeout)
	}
	if err := o.checkEndpoints(command.Context(), locks, name); err != nil {
		return err
	}
	waitCtx := command.Context()
	if o.waitTimeout > 0 {
		var cancel context.CancelFunc
		waitCtx, cancel = context.WithTimeout(waitCtx, o.waitTimeout)
		defer cancel()
	}
	stopReports := o.startOutageReports(command, locks, name)
	err := wait(waitCtx)
	stopReports()
	switch {
	case errors.Is(err, context.DeadlineExceeded) && err.Error() != context.DeadlineExceeded.Error():
		// More than the bare timeout means that a request was refused or unanswered.
		return reportFailure(command, exitLockTimeout, "%q %s within %v: %v", name, timeoutText, o.waitTimeout, err)
	case errors.Is(err, context.DeadlineExceeded):
		return reportFailure(command, exitLockTimeout, "%q %s within %v: `quorate locks` shows its holder",
			name, timeoutText, o.waitTimeout)
	default:
		return err
	}
}

// checkEndpoints reports a wrong endpoint before the first wait, which would retry for ever.
func (o *waitOptions) checkEndpoints(ctx context.Context, locks *client.Client, name string) error {
	if o.hasClusterAnswered {
		return nil
	}
	ctx, cancel := o.newRequestContext(ctx)
	defer cancel()
	if _, err := locks.Get(ctx, name+"/"); err != nil {
		return o.explainError(err)
	}
	o.hasClusterAnswered = true
	return nil
}

// startOutageReports prints each reason why the cluster does not answer once per outage, because an acquisition
// retries without returning it. It adds one read per TTL to the five renewals.
func (o *waitOptions) startOutageReports(command *cobra.Command, locks *client.Client, name string) (stop func()) {
	ctx, cancel := context.WithCancel(command.Context())
	var reporter sync.WaitGroup
	reporter.Go(func() {
		reportedTexts := map[string]bool{}
		for {
			select {
			case <-ctx.Done():
				return
			case <-time.After(max(o.ttl, time.Second)):
			}
			requestCtx, cancelRequest := o.newRequestContext(ctx)
			_, err := locks.Get(requestCtx, name+"/")
			cancelRequest()
			if err == nil {
				clear(reportedTexts)
			} else if ctx.Err() == nil && !reportedTexts[err.Error()] {
				reportedTexts[err.Error()] = true
				fmt.Fprintf(command.ErrOrStderr(), "quorate: still waiting for %q: %v\n", name, err)
			}
		}
	})
	return func() {
		cancel()
		reporter.Wait()
	}
}

// retainLostKey reports whether lock, which may be nil, was lost although its key exists. It ensures that the key has a lease to expire with.
func (o *holderOptions) retainLostKey(locks *client.Client, lock *client.Lock) bool {
	if lock == nil || !errors.Is(context.Cause(lock.Context()), client.ErrLockLost) {
		return false
	}
	ctx, cancel := o.newRequestContext(context.Background())
	defer cancel()
	hasNoLease := clientv3.Compare(clientv3.LeaseValue(lock.Key), "=", clientv3.NoLease)
	attachLease := clientv3.OpPut(lock.Key, "", clientv3.WithIgnoreValue(), clientv3.WithLease(lock.GetLease()))
	response, err := locks.Txn(ctx).If(clientv3.Compare(clientv3.CreateRevision(lock.Key), "=", lock.Token)).
		Then(clientv3.OpTxn([]clientv3.Cmp{hasNoLease}, []clientv3.Op{attachLease}, nil)).Commit()
	return err == nil && response.Succeeded
}

// confirmTenure returns nil if holder has held its lock until now. The watch of its key can lag, so that takes a read.
// It tries until the lock ends, or for --timeout after the end of signalCtx.
func (o *holderOptions) confirmTenure(signalCtx context.Context, holder *client.Lock) error {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	defer context.AfterFunc(signalCtx, func() { time.AfterFunc(o.timeout, cancel) })()
	return o.runWhileHeld(ctx, holder, func(ctx context.Context) error {
		_, err := confirmHolder(ctx, holder)
		return err
	})
}

// runWhileHeld calls step, and with --suspend again after an outage. If that fails and the lock has ended, it returns
// why.
func (o *holderOptions) runWhileHeld(ctx context.Context, holder *client.Lock, step func(context.Context) error) error {
	if o.isSuspendable {
		return holder.RunSuspendable(ctx, step)
	}
	if err := step(ctx); err != nil {
		return cmp.Or(context.Cause(holder.Context()), err)
	}
	return nil
}

// addGuardFlags is for a command that calls prepareProgram and runUnderGuard.
func (o *holderOptions) addGuardFlags(command *cobra.Command) *supervisor.Command {
	program := &supervisor.Command{}
	command.Flags().BoolVar(&program.ReleasesAtExit, "release-at-exit", false,
		"if this command is killed, let the host proxy release the lock as soon as its guard has exited, instead of after the TTL")
	command.Flags().BoolVar(&program.HasPIDNamespace, "pid-namespace", false,
		"run COMMAND in a PID namespace, so that the kernel ends all its processes even if this command and its guard are killed")
	command.Flags().BoolVar(&o.isSuspendable, "suspend", false,
		"stop COMMAND while the lock is in doubt, and continue it when the cluster confirms the lock")
	command.Flags().DurationVar(&o.suspensionTimeout, "suspend-timeout", 0,
		"with --suspend, kill COMMAND once it has been stopped for this long (default: no limit)")
	return program
}

// prepareProgram gives program its command line, and finds the errors that would otherwise follow the wait.
func (o *holderOptions) prepareProgram(command *cobra.Command, program *supervisor.Command, arguments []string) error {
	if program.ReleasesAtExit && !strings.Contains(o.endpoints, "unix:") {
		return fmt.Errorf("--release-at-exit needs the Unix socket of a host proxy, but --endpoints is %q", o.endpoints)
	}
	if _, err := exec.LookPath(arguments[0]); err != nil {
		return reportFailure(command, exitCommandNotFound, "%v", err)
	}
	program.Arguments = arguments
	o.releasesAtExit = program.ReleasesAtExit
	return supervisor.CheckProcessFileSystem()
}

func (o *holderOptions) checkSuspensionFlags() error {
	if o.suspensionTimeout < 0 {
		return fmt.Errorf("--suspend-timeout is %v, expected a positive duration such as 10m", o.suspensionTimeout)
	}
	if o.suspensionTimeout > 0 && !o.isSuspendable {
		return errors.New("--suspend-timeout needs --suspend")
	}
	return nil
}

func checkTTL(ttl time.Duration) error {
	if ttl <= 0 {
		return fmt.Errorf("--ttl is %v, expected a positive duration such as 10s", ttl)
	}
	return nil
}
