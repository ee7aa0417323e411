package cli

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"marrowbasin.example/quorumcast/internal/admin/keyfile"
	"marrowbasin.example/quorumcast/internal/display"
)

// prompter asks questions on standard error and reads answers from standard
// input, which is a terminal for a person and a pipe or file for a script.
type prompter struct {
	lines  *bufio.Scanner
	output io.Writer
	// review is the output that shows what a question is about.
	review   io.Writer
	terminal *os.File // nil unless standard input is a terminal
}

func newPrompter(command *cobra.Command) *prompter {
	p := &prompter{lines: bufio.NewScanner(command.InOrStdin()), output: command.ErrOrStderr(), review: command.OutOrStdout()}
	if file, isFile := command.InOrStdin().(*os.File); isFile && term.IsTerminal(int(file.Fd())) {
		p.terminal = file
	}
	return p
}

// confirm returns nil if the answer to question is yes.
func (p *prompter) confirm(question string) error {
	if err := getWriteError(p.review); err != nil {
		return fmt.Errorf("the review could not be shown, so nothing was changed: %w", err)
	}
	fmt.Fprintf(p.output, "%s [y/N] ", question)
	hasAnswer := p.lines.Scan()
	if p.terminal == nil || !hasAnswer {
		fmt.Fprintln(p.output)
	}
	switch answer := strings.ToLower(strings.TrimSpace(p.lines.Text())); {
	case !hasAnswer:
		return errors.New("no confirmation on standard input, so nothing was changed; in a script, add --yes")
	case answer != "y" && answer != "yes":
		return errors.New("not confirmed, so nothing was changed")
	}
	return nil
}

// confirmUnless is confirm, unless isConfirmed, the value of --yes, is set.
func (p *prompter) confirmUnless(isConfirmed bool, question string) error {
	if isConfirmed {
		return nil
	}
	return p.confirm(question)
}

// readSecret reads one line without echo. It is empty at the end of input.
func (p *prompter) readSecret(question string) ([]byte, error) {
	if p.terminal == nil {
		p.lines.Scan()
		return bytes.Clone(p.lines.Bytes()), p.lines.Err()
	}
	fmt.Fprintf(p.output, "%s: ", question)
	defer fmt.Fprintln(p.output)
	return term.ReadPassword(int(p.terminal.Fd()))
}

// readNewPassphrase asks twice at a terminal, where a typing error is invisible.
func (p *prompter) readNewPassphrase() ([]byte, error) {
	passphrase, err := p.readSecret("Passphrase for the new key")
	if err != nil {
		return nil, err
	}
	if len(passphrase) == 0 {
		return nil, errors.New("no passphrase was given; type one, supply it on standard input, or add --no-passphrase")
	}
	if p.terminal != nil {
		repeated, err := p.readSecret("Repeat the passphrase")
		if err != nil {
			return nil, err
		}
		if !bytes.Equal(passphrase, repeated) {
			return nil, errors.New("the two passphrases differ, so no key was generated; run the command again")
		}
	}
	return passphrase, nil
}

// unlockKey makes the key at path ready to sign, asking for its passphrase if necessary.
func (p *prompter) unlockKey(key *keyfile.Key, path string) error {
	key.ReportDelay = p.printAgentDelay
	return key.Unlock(func() ([]byte, error) {
		passphrase, err := p.readSecret("Passphrase for " + display.Escape(path))
		if err == nil && len(passphrase) == 0 {
			err = fmt.Errorf("%s is encrypted; type its passphrase, supply it on standard input, or load the key with ssh-add", path)
		}
		return passphrase, err
	})
}

func (p *prompter) printAgentDelay(cause error) { fmt.Fprintf(p.output, "Note: %v.\n", cause) }
