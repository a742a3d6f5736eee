package supervision

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
)

func TestAReplicaWithADefectStaysCaughtUpOnlyIfItsLogIsIntact(t *testing.T) {
	for _, hasIntactLog := range []bool{false, true} {
		var report Report
		report.CaughtUp = true
		data := ownership.DataState{DiscardedPosition: domain.Position{Timeline: 2, LSN: 100}, HasIntactLog: hasIntactLog}
		report.ObserveMeasurement(domain.KindMySQL.GetCapabilities(false), ownership.Goal{Mode: ownership.ModeFreeze}, Measurement{Data: data, Defect: errors.New("defect")})
		require.True(t, report.Empty)
		require.Equal(t, hasIntactLog, report.CaughtUp)
	}
}
