package health

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// placeDatabases replaces the databases with counts[host] small ones on each host.
func (s *simulatedSite) placeDatabases(counts map[string]int) {
	clear(s.databases)
	for host, count := range counts {
		for index := range count {
			s.databases[fmt.Sprint(host, index)] = &simulatedDatabase{host: host, coreDemand: 0.35, requestRate: 100}
		}
	}
}

func (s *simulatedSite) countPrimaries(host string) (count int) {
	for _, database := range s.databases {
		if database.host == host {
			count++
		}
	}
	return count
}

func TestTwoSlowHostsDoNotSaturateTheThird(t *testing.T) {
	runSeeds(t, func(s *simulatedSite, a *simulatedHost, _ *simulatedDatabase) {
		s.placeDatabases(map[string]int{"a": 8, "b": 8, "c": 8})
		a.stolenShare, s.hosts["b"].stolenShare = 0.4, 0.4
		s.runFor(5 * time.Minute)
		require.Positive(t, s.moveCount)
		require.Greater(t, s.serveRequests("c").CPU.FreeCoreCount, minSpareShare*8)
	})
}

func TestAHostWithTooManyPrimariesGivesSomeAwayWithoutForce(t *testing.T) {
	runSeeds(t, func(s *simulatedSite, _ *simulatedHost, _ *simulatedDatabase) {
		s.placeDatabases(map[string]int{"a": 22, "b": 2, "c": 2})
		s.runFor(time.Minute)
		moveCount := s.moveCount
		s.runFor(10 * time.Minute)
		require.Equal(t, moveCount, s.attemptCount)
		require.Equal(t, 22-moveCount, s.countPrimaries("a"), "no primary has moved twice")
		require.False(t, s.isSlow("a"))
		for _, database := range s.databases {
			require.Less(t, database.backlog, time.Millisecond)
			require.False(t, database.isForced)
		}
	})
}

func TestTheNeighboursOfAnOverloadedDatabaseLeaveAndItStays(t *testing.T) {
	runSeeds(t, func(s *simulatedSite, _ *simulatedHost, orders *simulatedDatabase) {
		s.placeDatabases(map[string]int{"a": 2})
		s.databases["orders"], orders.coreDemand = orders, 30
		s.runFor(5 * time.Minute)
		require.Equal(t, "a", orders.host)
		require.Equal(t, 1, s.countPrimaries("a"))
	})
}
