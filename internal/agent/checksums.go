package agent

import (
	"context"
	"time"

	"siteshift.example/siteshift/internal/platform/clock"
)

// enableChecksums gives a small standby its data checksums before the onboarding moves the primary. Any other gets them later.
func (b postgresBinding) enableChecksums(ctx context.Context) error {
	const maxSize, maxAttemptCount, startTimeout, timeout = 4 << 30, 5, 10 * time.Second, 2 * time.Minute
	if !b.server.LacksChecksums() || b.getNodeStatus().Record.Primary == b.agent.config.Name {
		return nil
	}
	waitWhile := func(timeout time.Duration, condition func() bool) bool {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		for condition() && clock.Sleep(ctx, startingPollInterval) == nil {
			continue
		}
		return ctx.Err() == nil
	}
	var isSmall bool
	_ = b.server.Pool.QueryRow(ctx, "SELECT sum(pg_database_size(oid)) <= $1::int8 FROM pg_database", int64(maxSize)).Scan(&isSmall) // A failure leaves it false.
	// One late status of another replica ends an attempt.
	for attemptCount := 0; isSmall && attemptCount < maxAttemptCount && b.server.LacksChecksums(); attemptCount++ {
		if !waitWhile(startTimeout, func() bool { return !b.supervisor.getReport().IsStreaming || !b.canBeAbsent() }) {
			return nil
		}
		b.server.RequestChecksums()
		hasEnded := waitWhile(timeout, b.server.IsChecksumRequestOpen)
		b.server.PostponeChecksums()
		if err := b.awaitPrivateStandby(ctx); err != nil || !hasEnded {
			return err
		}
	}
	return nil
}

// replacePrimaryWithoutChecksums is the onboarding's move of a primary that is private already. It needs standbys that have checksums.
func (b postgresBinding) replacePrimaryWithoutChecksums(ctx context.Context) error {
	if !b.isOwnerPrimary() || !b.server.LacksChecksums() || !b.getPostgresMaintainer().HaveChecksums(ctx, b.listLocalPeers()) {
		return nil
	}
	b.logger.Info("moving the primary to a standby with data checksums")
	if err := b.runOnboardingSwitchover(ctx); err != nil {
		b.logger.Warn("the primary has no data checksums until it moves", "error", err)
		return nil
	}
	if err := b.awaitPrivateStandby(ctx); err != nil {
		return err
	}
	return b.enableChecksums(ctx)
}
