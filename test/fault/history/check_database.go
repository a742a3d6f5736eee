package history

import (
	"maps"
	"slices"

	"siteshift.example/siteshift/internal/domain"
)

type resourceEpoch struct {
	resource string
	epoch    domain.Epoch
}

// checkEpochs requires one writing server in each epoch, and epochs that never decrease in real time.
func (c *resourceChecker) checkEpochs(epochWriters map[resourceEpoch]*Operation) {
	writes := c.selectOperations(isAcknowledged, KindAppend, KindProbe, KindTransfer)
	for _, write := range writes {
		key := resourceEpoch{c.name, write.Epoch}
		if first, found := epochWriters[key]; !found {
			epochWriters[key] = write
		} else if first.Server != write.Server {
			c.addViolation(RuleSharedEpoch, "%s and %s", first, write)
		}
	}
	visitInRealTimeOrder(writes, func(o *Operation) int64 { return int64(o.Epoch) }, func(write, predecessor *Operation) {
		if write.Epoch < predecessor.Epoch {
			c.addViolation(RuleStaleEpoch, "%s started after %s", write, predecessor)
		}
	})
}

// checkExactlyOnce compares writes with the values that the final state holds of them, and returns
// the writes by value.
func (c *resourceChecker) checkExactlyOnce(writes []*Operation, finalValues []int64) map[int64]*Operation {
	writesByValue, counts := map[int64]*Operation{}, map[int64]int{}
	for _, value := range finalValues {
		counts[value]++
	}
	for _, write := range writes {
		writesByValue[write.Value] = write
		switch count := counts[write.Value]; {
		case count > 1:
			c.addViolation(RuleDuplicate, "%s is in the final state %d times", write, count)
		case count == 0 && write.Outcome == OutcomeOK:
			c.addViolation(RuleLostWrite, "%s is not in the final state", write)
		case count == 1 && write.Outcome == OutcomeFailed:
			c.addViolation(RuleFailedWrite, "%s is in the final state", write)
		}
	}
	for _, value := range finalValues {
		if writesByValue[value] == nil {
			c.addViolation(RuleFailedWrite, "the final state holds value %d, which no client wrote there", value)
		}
	}
	return writesByValue
}

// checkLists requires each list to be linearizable. Its final content gives the order of the appends.
func (c *resourceChecker) checkLists(finalLists map[int64][]int64) {
	groups := groupByKey(c.selectOperations(nil, KindAppend, KindProbe, KindReadList))
	for key := range finalLists {
		groups[key] = slices.Clip(groups[key])
	}
	for _, key := range slices.Sorted(maps.Keys(groups)) {
		final := finalLists[key]
		writes := c.checkExactlyOnce(slices.DeleteFunc(slices.Clone(groups[key]), func(o *Operation) bool { return o.Kind == KindReadList }), final)
		observations := slices.DeleteFunc(groups[key], func(o *Operation) bool { return !isAcknowledged(o) })
		for _, observation := range observations {
			if len(observation.List) > len(final) || !slices.Equal(observation.List, final[:len(observation.List)]) {
				c.addViolation(RuleLostRead, "%s returned %v, which is not a prefix of the final list %v", observation, observation.List, final)
			}
			for _, value := range observation.List {
				if write := writes[value]; write != nil && write.Start > observation.End {
					c.addViolation(RuleStaleRead, "%s returned the value of the later %s", observation, write)
				}
			}
		}
		visitInRealTimeOrder(observations, func(o *Operation) int64 { return int64(len(o.List)) }, func(observation, predecessor *Operation) {
			seenCount := len(observation.List)
			if observation.Kind != KindReadList {
				seenCount--
			}
			if seenCount < len(predecessor.List) {
				c.addViolation(RuleStaleRead, "%s saw %d elements, after %s had returned %d", observation, seenCount, predecessor, len(predecessor.List))
			}
		})
	}
}

// checkMoney requires a constant total, and final balances that equal a replay of the ledger.
func (c *resourceChecker) checkMoney(state FinalState) {
	for _, read := range c.selectOperations(isAcknowledged, KindReadTotal) {
		if read.Value != accountCount*initialBalance {
			c.addViolation(RuleMoney, "%s, expected the total %d", read, accountCount*initialBalance)
		}
	}
	changes := map[int64]int64{}
	var transferIDs []int64
	for _, entry := range state.Ledger {
		changes[entry.Source] -= entry.Amount
		changes[entry.Destination] += entry.Amount
		transferIDs = append(transferIDs, entry.ID)
	}
	c.checkExactlyOnce(c.selectOperations(nil, KindTransfer), transferIDs)
	for account := range int64(accountCount) {
		if actual, expected := state.Balances[account], initialBalance+changes[account]; actual != expected {
			c.addViolation(RuleMoney, "account %d has balance %d, but the ledger gives %d", account, actual, expected)
		}
	}
}
