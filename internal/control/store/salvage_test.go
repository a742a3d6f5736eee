package store

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/ownership"
)

func TestSiteRestoresItselfAfterLosingADiskDuringARejoin(t *testing.T) {
	// Each function turns the disk of node 2, which has rejoined, into that of an unfinished rejoin.
	for name, interruptRejoin := range map[string]func(site *testSite, restoreRemovedMember func()){
		"its disk is discarded": func(site *testSite, _ func()) {
			rejoining := disk{stateDirectory: site.inv.Controls[2].StateDirectory}
			require.NoError(site.t, os.RemoveAll(rejoining.getMemberDirectory()))
			require.NoError(site.t, rejoining.markRejoining())
		},
		"its member is removed": func(_ *testSite, restoreRemovedMember func()) { restoreRemovedMember() },
	} {
		for wiped := range 2 {
			t.Run(fmt.Sprintf("%s and node %d is wiped", name, wiped), func(t *testing.T) {
				site := startTestSite(t, 3)
				site.killNodes(2)
				restoreRemovedMember := site.copyDisk(2)
				site.startNodes(2)
				site.waitForFullSite()
				site.writeGeneration(1 - wiped)
				site.killNodes(2, wiped)
				interruptRejoin(site, restoreRemovedMember)
				site.wipeDisk(wiped)
				site.startNodes(2, wiped)
				site.waitForFullSite()
				require.True(t, site.waitForRecord(wiped, ownership.Transition{Kind: ownership.Read}).Unverified)
			})
		}
	}
}

func TestSalvageKeepsAWriteAboveTheStoredCommitIndex(t *testing.T) {
	for wiped := range 2 {
		t.Run(fmt.Sprintf("node %d is wiped", wiped), func(t *testing.T) {
			site := startTestSite(t, 3)
			site.killNodes(2)
			rejoining := disk{stateDirectory: site.inv.Controls[2].StateDirectory}
			require.NoError(t, rejoining.markRejoining())
			require.NoError(t, rejoining.discardMember())
			site.writeGeneration(wiped)
			site.killNodes(0, 1)
			site.wipeDisk(wiped)
			site.startNodes(site.listNodes()...)
			site.waitForFullSite()
		})
	}
}
