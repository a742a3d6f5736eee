package rollout

import (
	"fmt"
	"time"

	"siteshift.example/siteshift/api"
)

// openingTimeout is how long a command waits for a writable primary at the site to which a resource has moved.
const openingTimeout = 30 * time.Second

// observeTargetOpening clears IsTargetClosed once the destination of transfer has a writable primary. A cut link may hide that for any time.
func (c *change) observeTargetOpening(operation *Operation, transfer *Transfer) {
	switch {
	case !transfer.Holds.IsTargetClosed:
		return
	case c.findPrimary(transfer.Resource, transfer.Destination).Writable:
		addWarning(operation, fmt.Sprintf("%s: site %s had no writable primary for up to %s",
			transfer.Resource, transfer.Destination, c.measureSince(transfer.ArrivedAt).Round(100*time.Millisecond)))
	case transfer.Destination != c.Site && c.isLinkDown():
		addWarning(operation, fmt.Sprintf("%s: site %s is unreachable, and may have no writable primary", transfer.Resource, transfer.Destination))
	default:
		return
	}
	transfer.Holds.IsTargetClosed = false
}

func (c *change) awaitsOpening(transfer Transfer) bool {
	return transfer.Holds.IsTargetClosed && c.measureSince(transfer.ArrivedAt) < openingTimeout
}

func describeClosedTarget(transfer Transfer) string {
	return fmt.Sprintf("%s: site %s owns it, but has no writable primary", transfer.Resource, transfer.Destination)
}

// failForClosedTargets makes an operation incomplete that would end with a moved resource that accepts no write.
func failForClosedTargets(operation *Operation, outcome api.CommandOutcome, reason string) (api.CommandOutcome, string) {
	var closed []string
	for _, transfer := range operation.Transfers {
		if !transfer.ArrivedAt.IsZero() && transfer.Holds.IsTargetClosed {
			closed = append(closed, describeClosedTarget(transfer))
		}
	}
	if len(closed) == 0 || outcome == api.CommandIncomplete {
		return outcome, reason
	}
	operation.Result.NextAction = "see `siteshift status databases`, restore a primary, and repeat the command"
	return api.CommandIncomplete, reason + "; " + joinNames(closed)
}
