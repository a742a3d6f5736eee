package mysql

import (
	"context"

	"siteshift.example/siteshift/internal/agent/engine"
)

// SetAsideData implements engine.DataKeeper. The option file stays, as it does during a copy.
func (e *Engine) SetAsideData(ctx context.Context, destination string) error {
	return engine.SetAsideDirectory(ctx, e.Replica.DataDirectory, destination, optionFileName)
}
