package lab

import (
	"context"

	"siteshift.example/siteshift/internal/lab/toolchain"
)

// MySQLDatabase is the resource that Options.HasMySQL adds.
const MySQLDatabase = "archive-db"

// initializeMySQL gives the first replica its data. The agents seed the others.
func (l *Lab) initializeMySQL(ctx context.Context) error {
	if l.state.MySQLName == "" {
		return nil
	}
	return toolchain.InitializeMySQL(ctx, l.state.Account, l.listSpecs(RoleMySQL)[0].DataDirectory, applicationName, l.state.Password)
}

// buildMySQLSettings replaces TMPDIR, which the lab's account may not be able to write to.
func (l *Lab) buildMySQLSettings() map[string]string {
	settings := toolchain.BuildSmallMySQLSettings()
	settings["tmpdir"] = l.getPath(disksEntry)
	return settings
}
