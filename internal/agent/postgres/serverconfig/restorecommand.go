package serverconfig

import (
	"cmp"
	"context"
	"maps"

	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
)

const restoreCommandSettingName = "restore_command"

// ReadRestoreCommand returns the restore_command that the agent's settings override, or "" if the server does not archive.
func (c *Configuration) ReadRestoreCommand(ctx context.Context) (string, error) {
	settings, isOriginal := c.GetPaths()
	if isOriginal {
		maps.Copy(settings, c.Management.Get().Original.CommandLine)
	}
	maps.Copy(settings, c.GetInventorySettings())
	if _, err := c.Process.Identify(pgdata.ReadPIDFile(c.DataDirectory).PID); err != nil {
		if mode, err := c.ReadConfiguredValue(ctx, "archive_mode", c.FormatArguments(settings)); err != nil || mode == "off" {
			return "", err
		}
		return c.ReadConfiguredValue(ctx, restoreCommandSettingName, c.FormatArguments(settings))
	}
	const query = `SELECT CASE WHEN current_setting('archive_mode') <> 'off' THEN coalesce(nullif(current_setting($1), ''),
		(SELECT setting FROM pg_file_settings WHERE lower(name) = $1 AND sourcefile NOT LIKE $2 ORDER BY seqno DESC LIMIT 1), '') END`
	var command *string
	if err := c.Pool.QueryRow(ctx, query, restoreCommandSettingName, "%/"+managedFileName).Scan(&command); err != nil || command == nil {
		return "", err
	}
	return cmp.Or(settings[restoreCommandSettingName], *command), nil
}
