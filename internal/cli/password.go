package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"golang.org/x/term"
)

// maxPasswordBytes is the limit of bcrypt.
const maxPasswordBytes = 72

func isInputTerminal() bool { return term.IsTerminal(int(os.Stdin.Fd())) }

// readUnlessCanceled returns at the first signal, which does not interrupt a read of the standard input.
func readUnlessCanceled(ctx context.Context, read func() (string, error)) (string, error) {
	var text string
	result := make(chan error, 1)
	go func() {
		var err error
		text, err = read()
		result <- err
	}()
	select {
	case err := <-result:
		return text, err
	case <-ctx.Done():
		return "", context.Cause(ctx)
	}
}

// promptForPassword reads from the terminal without an echo.
func promptForPassword(prompt string) (string, error) {
	fmt.Fprint(os.Stderr, prompt)
	password, err := term.ReadPassword(int(os.Stdin.Fd()))
	fmt.Fprintln(os.Stderr)
	return string(password), err
}

func promptForNewPassword(ctx context.Context, user string) (string, error) {
	state, err := term.GetState(int(os.Stdin.Fd()))
	if err != nil {
		return "", err
	}
	// A canceled prompt would leave the echo off.
	defer func() { _ = term.Restore(int(os.Stdin.Fd()), state) }()
	return readUnlessCanceled(ctx, func() (string, error) {
		password, err := promptForPassword(fmt.Sprintf("New password for %s: ", quoteUnprintable([]byte(user))))
		if err != nil {
			return "", err
		}
		repetition, err := promptForPassword("Repeat the new password: ")
		if err == nil && repetition != password {
			return "", errors.New("the two passwords differ")
		}
		return password, err
	})
}

// singleByteReader keeps a bufio.Reader from reading past a delimiter.
type singleByteReader struct{ io.Reader }

func (r singleByteReader) Read(buffer []byte) (int, error) {
	return r.Reader.Read(buffer[:min(len(buffer), 1)])
}

// readPasswordLine reads at most enough to tell that the line is too long. It leaves the next line to the next command.
func readPasswordLine() (string, error) {
	line, err := bufio.NewReader(singleByteReader{io.LimitReader(os.Stdin, 2*maxPasswordBytes)}).ReadString('\n')
	if err != nil && !errors.Is(err, io.EOF) {
		return "", err
	}
	return strings.TrimSuffix(strings.TrimSuffix(line, "\n"), "\r"), nil
}

// readNewPassword prompts on a terminal, and otherwise reads the first line of the standard input.
func readNewPassword(ctx context.Context, user string) (password string, err error) {
	if isInputTerminal() {
		password, err = promptForNewPassword(ctx, user)
	} else {
		password, err = readUnlessCanceled(ctx, readPasswordLine)
	}
	switch {
	case err != nil:
		return "", fmt.Errorf("read the new password: %w", err)
	case password == "":
		return "", errors.New("the new password is empty: give it at the prompt or on the standard input")
	case len(password) > maxPasswordBytes:
		return "", fmt.Errorf("the new password exceeds %d bytes", maxPasswordBytes)
	}
	return password, nil
}
