package cli

import (
	"context"
	"fmt"
	"io"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
)

type versionReport struct {
	// Version is a tag or a pseudo-version with the commit, or "(devel)" in a build outside a repository.
	Version   string `json:"version"`
	GoVersion string `json:"go_version"`
	Platform  string `json:"platform"`
}

func readVersion() versionReport {
	version := versionReport{Version: "(devel)", GoVersion: runtime.Version(), Platform: runtime.GOOS + "/" + runtime.GOARCH}
	if build, found := debug.ReadBuildInfo(); found && build.Main.Version != "" {
		version.Version = build.Main.Version
	}
	return version
}

func (r versionReport) String() string { return r.Version + " " + r.GoVersion + " " + r.Platform }

func (r versionReport) writeText(writer io.Writer) { fmt.Fprintln(writer, "siteshift", r) }

func newVersionCommand(output *printer) *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version of this executable",
		Args:  cobra.NoArgs,
		RunE:  output.bindAction(func(context.Context, []string) (report, error) { return readVersion(), nil }),
	}
}
