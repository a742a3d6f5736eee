package lab

import (
	"context"
	"fmt"
	"os"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"siteshift.example/siteshift/internal/lab/estate"
	"siteshift.example/siteshift/internal/lab/toolchain"
)

// initializeDatabases runs initdb once, adds the application's role and database, and copies the
// result to the first replica of each database. The agents seed the other replicas.
func (l *Lab) initializeDatabases(ctx context.Context, binDirectory string) error {
	template := l.getPath(disksEntry, "template")
	defer os.RemoveAll(template)
	if err := toolchain.RunInitdb(ctx, l.state.Account, binDirectory, template, l.state.Password); err != nil {
		return err
	}
	if err := toolchain.CreateApplication(ctx, l.state.Account, binDirectory, template, applicationName, l.state.Password); err != nil {
		return err
	}
	var copies errgroup.Group
	for _, spec := range l.listSpecs(RolePostgres) {
		if spec.Agent == l.listSpecs(RoleAgent)[0].Name {
			copies.Go(func() error { return toolchain.CopyDirectory(ctx, template, spec.DataDirectory) })
		}
	}
	return copies.Wait()
}

// createSchemas runs the sample estate's setup statements through a proxy.
func (l *Lab) createSchemas(ctx context.Context) error {
	var setups errgroup.Group
	for _, database := range estate.ListDatabases() {
		setups.Go(func() error {
			connection, err := pgconn.Connect(ctx, l.GetURL(database.Name, North))
			if err == nil {
				defer connection.Close(ctx)
				err = connection.Exec(ctx, database.SetupSQL).Close()
			}
			if err != nil {
				return fmt.Errorf("create the schema of %s: %w; see %s", database.Name, err, l.getLogPath(l.getFirstProxy(North).Name))
			}
			return nil
		})
	}
	return setups.Wait()
}
