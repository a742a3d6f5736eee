package repair

import (
	"slices"

	"siteshift.example/siteshift/internal/domain"
)

// FindSavedPosition returns a position of upstream's history that is at or after every saved write in a log that ends at logEnd.
// isAcknowledged reports whether another standby has acknowledged that position to upstream. The
// replica itself may have acknowledged a part of a record after logEnd, so only an acknowledgement on a later timeline shows that.
func FindSavedPosition(logEnd domain.Position, upstream Upstream) (position domain.Position, isAcknowledged bool) {
	for _, end := range append(slices.Clone(upstream.History), upstream.Position) {
		if end.Timeline <= logEnd.Timeline {
			position = slices.MinFunc([]domain.Position{end, logEnd}, domain.Position.Compare)
		}
	}
	return position, !upstream.IsOpening && upstream.MajorityLSN > position.LSN && upstream.Position.Timeline > logEnd.Timeline
}
