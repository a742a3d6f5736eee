package cli

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/test/pagetest"
)

const referencePath = "docs/reference/command-reference.md"

var (
	updatesReference = flag.Bool("update", false, "rewrite "+referencePath)
	// A command starts a line, or follows a prompt, an operator, a wrapper or a variable.
	commandLinePattern = regexp.MustCompile(`(?m)(?:^|[$;{|&] +|\$\(|\b(?:until|expect_declined|sudo -u \w+|[A-Z_]+=\S+) )(?:bin/)?siteshift ((?:"[^"\n]*"|[^\n#;&)])*)`)
	wordPattern        = regexp.MustCompile(`"[^"]*"|\S+`)
	redirectionPattern = regexp.MustCompile(` (\||\d?>).*`)
)

func newTestRoot() *cobra.Command {
	return newRootCommand(&printer{stdout: io.Discard, stderr: io.Discard})
}

// parseCommandLine validates the arguments of siteshift without running it. Of a fragment or a synopsis,
// it checks only the names of the command and the flags.
func parseCommandLine(line string, isFragment bool) error {
	line = redirectionPattern.ReplaceAllString(line, "")
	command, arguments, err := newTestRoot().Find(wordPattern.FindAllString(line, -1))
	if err != nil {
		return err
	}
	// A variable stands for any one of the subcommands.
	if command.HasSubCommands() && len(arguments) > 0 && strings.HasPrefix(arguments[0], "$") && !command.HasLocalFlags() {
		command = command.Commands()[0]
	}
	command.InitDefaultHelpFlag()
	if !isFragment && !strings.ContainsAny(line, "[$") {
		err = command.ParseFlags(arguments)
		if err == nil && command.PreRunE != nil {
			err = command.PreRunE(command, command.Flags().Args())
		}
		return errors.Join(err, command.ValidateArgs(command.Flags().Args()), command.ValidateRequiredFlags(), command.ValidateFlagGroups())
	}
	for _, match := range regexp.MustCompile(`[ \[]--([a-z-]+)`).FindAllStringSubmatch(line, -1) {
		if command.Flag(match[1]) == nil {
			return fmt.Errorf("unknown flag --%s", match[1])
		}
	}
	if command.HasSubCommands() && len(arguments) > 0 && regexp.MustCompile(`^[a-z][a-z-]*$`).MatchString(arguments[0]) {
		err = command.ValidateArgs(arguments)
	}
	return err
}

// checkCommandLines parses each command line in text, and returns their number.
func checkCommandLines(text string, isFragment bool) (lineCount int, err error) {
	for _, match := range commandLinePattern.FindAllStringSubmatch(strings.ReplaceAll(text, "\\\n", " "), -1) {
		if parseError := parseCommandLine(match[1], isFragment); parseError != nil {
			err = errors.Join(err, fmt.Errorf("siteshift %s: %w", match[1], parseError))
		}
		lineCount++
	}
	return lineCount, err
}

func TestManualHasTheCurrentCommandReference(t *testing.T) {
	var page strings.Builder
	page.WriteString("# Command reference\n\n`make docs` generates this page from the help of each command. Every command also takes `--json` and `--help`.\n" +
		"[commands.md](commands.md) explains their behavior and the exit codes.\n")
	root := newTestRoot()
	for _, group := range append(root.Groups(), &cobra.Group{Title: "Other"}) {
		fmt.Fprintf(&page, "\n## %s\n", strings.TrimSuffix(group.Title, ":"))
		groupID := ""
		for command := range walkCommands(root) {
			if command.Parent() == root {
				groupID = command.GroupID
			}
			flags := command.LocalFlags().FlagUsages()
			if groupID != group.ID || command.HasSubCommands() && flags == "" {
				continue
			}
			fmt.Fprintf(&page, "\n### %s\n\n%s.\n\n```text\nUsage: %s\n%sExamples:\n%s\n```\n",
				getSubcommandPath(command), command.Short, strings.TrimSuffix(command.UseLine(), " [flags]"), flags, command.Example)
		}
	}
	if *updatesReference {
		require.NoError(t, os.WriteFile(filepath.Join(pagetest.RepositoryRoot, referencePath), []byte(page.String()), 0o644))
	}
	require.True(t, page.String() == pagetest.ReadPage(t, referencePath).Text, "%s differs from the commands' help; run `make docs`", referencePath)
}

func TestManualExamplesOfEveryCommandParse(t *testing.T) {
	for command := range walkCommands(newTestRoot()) {
		assert.Contains(t, command.Example, command.CommandPath(), "add examples to examples.txt")
		_, err := checkCommandLines(regexp.MustCompile(`(?m)^ +`).ReplaceAllString(command.Example, ""), false)
		assert.NoError(t, err)
	}
}

func TestManualCommandLinesParse(t *testing.T) {
	totalCount := 0
	for _, page := range pagetest.ReadManual(t) {
		for _, block := range page.Blocks {
			if slices.Contains([]string{"", "sh", "console"}, block.Language) {
				lineCount, err := checkCommandLines(block.Text, false)
				assert.NoError(t, err, page.Path)
				totalCount += lineCount
			}
		}
		lineCount, err := checkCommandLines(strings.Join(page.ListCodeSpans(), "\n"), true)
		assert.NoError(t, err, page.Path)
		totalCount += lineCount
	}
	t.Logf("parsed %d command lines", totalCount)
	require.Greater(t, totalCount, 100)
}

func TestWrongCommandLineInTheManualIsFound(t *testing.T) {
	for line, isFragment := range map[string]bool{
		"siteshift batch undo checkout": true, "siteshift status [--wach]": false, "north$ siteshift batch rollback": false,
		"until siteshift batch advance checkout --to 150; do sleep 1; done": false, "wait; bin/siteshift lab down": false,
	} {
		_, err := checkCommandLines(line, isFragment)
		require.Error(t, err, line)
	}
}
