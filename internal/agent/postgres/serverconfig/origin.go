package serverconfig

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"

	"github.com/jackc/pgx/v5"

	"siteshift.example/siteshift/internal/platform/durable"
	"siteshift.example/siteshift/internal/platform/files"
)

// origin is the content of OriginFileName.
type origin struct {
	FormatVersion int               `json:"format_version"`
	Agent         string            `json:"agent"`
	Files         map[string]string `json:"files"`
}

// PublishOrigin writes this adopted server's configuration into its data directory, as one
// postgresql.conf without includes and without the agent's settings.
func (c *Configuration) PublishOrigin(ctx context.Context) error {
	paths, isOriginal := c.GetPaths()
	if !isOriginal {
		return nil
	}
	original := c.Management.Get().Original
	settings := map[string]string{}
	var name, value string
	rows, _ := c.Pool.Query(ctx, "SELECT lower(name), setting FROM pg_file_settings "+
		"WHERE sourcefile !~ '/postgresql\\.auto\\.conf$' AND sourcefile NOT LIKE $1 AND setting IS NOT NULL ORDER BY seqno", "%/"+managedFileName)
	if _, err := pgx.ForEachRow(rows, []any{&name, &value}, func() error { settings[name] = value; return nil }); err != nil {
		return err
	}
	maps.Copy(settings, original.CommandLine)
	hostLines := map[string]string{}
	for _, name := range hostSettingNames {
		hostLines[name] = ""
	}
	// No managed server runs this command, but each agent reads the archive with it.
	delete(hostLines, restoreCommandSettingName)
	// The command line has priority over postgresql.auto.conf, so the copy must not have these there.
	autoLines := maps.Clone(hostLines)
	for name := range original.CommandLine {
		autoLines[name] = ""
	}
	auto, autoErr := files.ReadIfPresent(filepath.Join(c.DataDirectory, AutoFileName))
	hba, hbaErr := files.ReadIfPresent(paths["hba_file"])
	ident, identErr := files.ReadIfPresent(paths["ident_file"])
	auto, _ = ReplaceSettingLines(removeManagedInclude(auto), original.Replaced)
	auto, _ = ReplaceSettingLines(auto, autoLines)
	config, _ := ReplaceSettingLines(copiedConfigHeader, FormatSettingLines(settings))
	config, _ = ReplaceSettingLines(config, hostLines)
	content, err := json.Marshal(origin{FormatVersion: originFormatVersion, Agent: c.Agent.Name, Files: map[string]string{
		ConfigFileName: config, AutoFileName: auto, hbaFileName: RemoveAccessRules(hba), "pg_ident.conf": ident,
	}})
	if err := errors.Join(err, autoErr, hbaErr, identErr); err != nil {
		return err
	}
	_, err = EditFile(filepath.Join(c.DataDirectory, OriginFileName), func(string) string { return string(content) })
	return err
}

// InstallFiles replaces what a copy or a rewind has brought of another server's files, and undoes ForbidNewTablespaces.
func (c *Configuration) InstallFiles() error {
	if err := c.AllowNewTablespaces(); err != nil {
		return err
	}
	path := filepath.Join(c.DataDirectory, OriginFileName)
	content, err := files.ReadIfPresent(path)
	var received origin
	if content != "" {
		err = json.Unmarshal([]byte(content), &received)
	}
	if content != "" && err == nil && received.FormatVersion != originFormatVersion {
		err = fmt.Errorf("format_version is %d, but this build reads version %d", received.FormatVersion, originFormatVersion)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if content != "" && received.Agent != c.Agent.Name {
		for name, content := range received.Files {
			err = errors.Join(err, durable.WriteFile(filepath.Join(c.DataDirectory, filepath.Base(name)), []byte(content)))
		}
		if err != nil {
			return err
		}
		c.InvalidateCache()
		if err := os.Remove(path); err != nil {
			return err
		}
	}
	_, err = EditFile(filepath.Join(c.DataDirectory, hbaFileName), RemoveAccessRules)
	return err
}
