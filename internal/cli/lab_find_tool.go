package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"siteshift.example/siteshift/internal/lab/toolchain"
)

type labToolReport struct {
	Path string `json:"path"`
}

func newLabFindToolCommand(output *printer) *cobra.Command {
	finders := map[string]func() (string, error){"postgres": toolchain.FindPostgres, "redis": toolchain.FindRedis}
	return &cobra.Command{
		Use:       "find-tool postgres|redis",
		Short:     "Print the PostgreSQL directory or the Redis executable that a lab uses",
		ValidArgs: []string{"postgres", "redis"},
		Args:      cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
		RunE: output.bindAction(func(_ context.Context, arguments []string) (report, error) {
			path, err := finders[arguments[0]]()
			if err != nil {
				return nil, err
			}
			return labToolReport{Path: path}, nil
		}),
	}
}

func (r labToolReport) writeText(writer io.Writer) { fmt.Fprintln(writer, r.Path) }
