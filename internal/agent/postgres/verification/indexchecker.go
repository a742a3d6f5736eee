package verification

import (
	"context"
	"errors"

	"siteshift.example/siteshift/internal/agent/postgres/adminpool"
)

// lockIndexChecker returns a name that refers to amcheck's function until releaseDefinition, or "" if no index is checked.
func (d *databaseComparison) lockIndexChecker(ctx context.Context) (string, error) {
	if !d.checksIndexes {
		return "", nil
	}
	if d.guard.PgConn().TxStatus() == 'I' { // freezeDefinition may have begun the transaction
		if _, err := d.guard.Exec(ctx, "BEGIN ISOLATION LEVEL READ COMMITTED READ WRITE; SET LOCAL lock_timeout = '1s'"); err != nil {
			return "", err
		}
	}
	name, err := adminpool.LockExtensionFunction(ctx, d.guard, indexCheckerExtension, indexCheckerSignature)
	if err == nil && name == "" {
		err = errors.New("the extension amcheck was dropped after the snapshot")
	}
	return name, err
}
