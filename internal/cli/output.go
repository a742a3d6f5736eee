package cli

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"siteshift.example/siteshift/internal/control/client"
)

// The exit codes of the command-line contract.
const (
	exitDone       = 0
	exitError      = 1
	exitUsage      = 2
	exitDeclined   = 3
	exitAborted    = 4
	exitIncomplete = 5
)

// exitCodeError is an error that selects the exit code.
type exitCodeError struct {
	error
	code int
}

func withExitCode(code int, err error) error { return exitCodeError{error: err, code: code} }

func (e exitCodeError) Unwrap() error { return e.error }

// report is the result of a command. It is printed as a JSON object under --json, and through
// writeText otherwise.
type report interface {
	writeText(writer io.Writer)
}

// printer writes the progress and the single result of a command.
type printer struct {
	stdout, stderr io.Writer
	useJSON        bool
	// reason and approvedActor apply to each operator command that is submitted.
	reason, approvedActor string
	// started is set once the arguments are parsed. An error before that is a usage error.
	started bool
	result  report
	progressState
}

// bindAction adapts action to cobra. An action may return a report together with an error.
func (p *printer) bindAction(action func(ctx context.Context, arguments []string) (report, error)) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) (err error) {
		p.started = true
		defer p.startHeartbeat(command.Context())()
		p.result, err = action(command.Context(), arguments)
		return err
	}
}

func (p *printer) printWarnings(warnings []string) {
	for _, warning := range warnings {
		p.printProgress("warning: %s", warning)
	}
}

// finishCommand prints the result and the error, and returns the exit code.
func (p *printer) finishCommand(err error, arguments []string) int {
	switch {
	case p.useJSON && p.started, err != nil && slices.Contains(arguments, "--json"):
		err = errors.Join(err, p.printJSON(err))
	case p.result != nil:
		p.result.writeText(p.stdout)
	}
	if err == nil {
		return exitDone
	}
	p.printProgress("siteshift: %v", err)
	if !p.started {
		return getExitCode(err, exitUsage)
	}
	return getExitCode(err, exitError)
}

func getExitCode(err error, defaultCode int) int {
	if coded, found := errors.AsType[exitCodeError](err); found {
		return coded.code
	}
	if _, found := errors.AsType[client.SilenceError](err); found {
		return exitIncomplete
	}
	return defaultCode
}

func (p *printer) printJSON(commandError error) error {
	var document any = p.result
	if commandError != nil || p.result == nil {
		fields := map[string]any{}
		if p.result != nil {
			encoded, err := json.Marshal(p.result)
			if err != nil {
				return err
			}
			if err := json.Unmarshal(encoded, &fields); err != nil {
				return err
			}
		}
		if commandError != nil {
			fields["error"] = commandError.Error()
		}
		document = fields
	}
	encoder := json.NewEncoder(p.stdout)
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	return encoder.Encode(document)
}
