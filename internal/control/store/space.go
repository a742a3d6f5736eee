package store

import (
	"context"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"siteshift.example/siteshift/internal/platform/clock"
)

const (
	// noQuota disables etcd's limit on the database file, beyond which it would refuse every write, those of elections and rollbacks too.
	// The writers bound their keys, and historyRetention bounds the rest. See journal/site-store-quota.md.
	noQuota            = -1
	spaceCheckInterval = time.Second
	// A member rewrites its database file once that has minReclaimedSize free bytes, and minSizeRatio times the size in use.
	// It answers nothing meanwhile, so ordinary churn must stay below these.
	minReclaimedSize = 64 << 20
	minSizeRatio     = 8
)

// maintainSpace runs until the member stops.
func (m *member) maintainSpace() {
	var failures blockerLog
	for clock.Sleep(m.guard.stopping, spaceCheckInterval) == nil {
		_, err := runGuarded(context.Background(), m.guard, func(ctx context.Context) (*struct{}, error) {
			if err := m.reclaimFreePages(); err != nil {
				return nil, err
			}
			return nil, m.clearQuotaAlarms(ctx)
		})
		if err != nil {
			failures.logChange("the site store's space was not reclaimed", err)
		}
	}
}

// reclaimFreePages shrinks the database file. A leader only reuses its free pages: the rewrite would wait for any
// snapshot that it is sending, and so for a receiver that may hang.
func (m *member) reclaimFreePages() error {
	if m.isLeader() && len(m.server.Cluster().Members()) > 1 {
		return nil
	}
	backend := m.server.Backend()
	if size, usedSize := backend.Size(), backend.SizeInUse(); size-usedSize < minReclaimedSize || size < minSizeRatio*usedSize {
		return nil
	}
	return m.server.Defragment()
}

// clearQuotaAlarms removes the alarms of members that ran with a quota. An alarm is replicated, and outlasts its member.
func (m *member) clearQuotaAlarms(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	for _, alarm := range m.server.Alarms() {
		if alarm.GetAlarm() == etcdserverpb.AlarmType_NOSPACE {
			request := &etcdserverpb.AlarmRequest{Action: etcdserverpb.AlarmRequest_DEACTIVATE, MemberID: alarm.GetMemberID(), Alarm: alarm.GetAlarm()}
			if _, err := m.server.Alarm(ctx, request); err != nil {
				return err
			}
		}
	}
	return nil
}
