package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/lab/linkemulator"
)

type labLinkReport struct{ *linkemulator.State }

func newLabLinkCommand(output *printer) *cobra.Command {
	var change linkemulator.Change
	var selector linkemulator.Selector
	var rtt time.Duration
	command := &cobra.Command{
		Use:       "link cut|heal|set",
		Short:     "Cut, heal or reconfigure the link between the sites",
		ValidArgs: []string{"cut", "heal", "set"},
		Args:      cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
	}
	command.Flags().DurationVar(&rtt, "rtt", 0, "new round-trip time, such as 9ms")
	command.Flags().Var(&change.Bandwidth, "bandwidth", "new cap for each direction, such as 1Gbit")
	command.Flags().StringVar((*string)(&selector.From), "from", "", "cut or heal only what this site sends")
	command.Flags().StringVar((*string)(&selector.Path), "path", "", "cut or heal only this path: primary or backup")
	return bindLabAction(output, command, func(ctx context.Context, l *lab.Lab, arguments []string) (report, error) {
		switch {
		case arguments[0] == "cut":
			change.Cut = &selector
		case arguments[0] == "heal":
			change.Heal = &selector
		case selector != linkemulator.Selector{}:
			return nil, withExitCode(exitUsage, errors.New("--from and --path apply to cut and heal, not to set"))
		}
		if command.Flags().Changed("rtt") {
			change.RTT = &rtt
		}
		state, err := l.ChangeLink(ctx, change)
		if connect.CodeOf(err) == connect.CodeInvalidArgument {
			return nil, withExitCode(exitUsage, err)
		}
		if err != nil {
			return nil, err
		}
		return labLinkReport{state}, nil
	})
}

func (r labLinkReport) writeText(writer io.Writer) {
	fmt.Fprintf(writer, "link: %g ms RTT, %s; north has sent %d bytes, ridge %d\n", r.RTTMilliseconds, r.Bandwidth, r.SentBytes[lab.North], r.SentBytes[lab.Ridge])
	for _, cut := range r.Cuts {
		fmt.Fprintf(writer, "the %s path is cut from %s\n", cut.Path, cut.From)
	}
}
