package mysql

import (
	"context"
	"slices"
	"strings"

	"siteshift.example/siteshift/internal/agent/mysql/gtid"
	"siteshift.example/siteshift/internal/agent/mysql/txlog"
)

// SET GLOBAL gtid_purged adds GTIDs without a transaction, so the log lacks them. They are a property instead. Each new primary gets
// them, and so never logs a transaction under one. Whether a standby has them therefore makes no difference.

func getPurgedGTIDs(properties txlog.Properties) gtid.Set {
	purged, _ := gtid.Parse(properties[purgedKey]) // readPurgedGTIDs has formatted it.
	return purged
}

func hasElectedSource(state txlog.State, source gtid.Source) bool {
	return slices.ContainsFunc(state.Epochs, func(epoch txlog.Epoch) bool { return epoch.ServerUUID == source.GetUUID() })
}

func (c *capture) readPurgedGTIDs(ctx context.Context, previous, changes txlog.Properties) error {
	var text string
	if err := c.server.admin.QueryRowContext(ctx, "SELECT @@global.gtid_purged").Scan(&text); err != nil {
		return err
	}
	purged, err := gtid.Parse(strings.Join([]string{text, previous[purgedKey]}, ","))
	if err != nil {
		return err
	}
	state := c.log.GetState()
	purged = purged.Subtract(state.GTIDs)
	for source := range purged {
		if hasElectedSource(state, source) {
			delete(purged, source)
		}
	}
	changes[purgedKey] = purged.String()
	return nil
}

// restorePurgedGTIDs takes the GTIDs that the server has. Unlike other properties, they are a condition of its promotion.
func (s *server) restorePurgedGTIDs(ctx context.Context, properties txlog.Properties, executed gtid.Set) error {
	if missing := getPurgedGTIDs(properties).Subtract(executed); len(missing) > 0 {
		return s.runStatements(ctx, "SET GLOBAL gtid_purged = '+"+missing.String()+"'")
	}
	return nil
}
