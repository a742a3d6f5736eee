package attached

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"

	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/test/labtest"
)

const (
	createPaymentsSQL = "CREATE TABLE payments (id bigint PRIMARY KEY)"
	listPaymentsSQL   = "SELECT id FROM payments ORDER BY id"
	listSlotsSQL      = "SELECT slot_name::text FROM pg_replication_slots ORDER BY 1"
)

var insertPattern = regexp.MustCompile(`table public.payments: INSERT: id\[bigint\]:(-?\d+)`)

// consumers are a pg_recvlogical and a subscriber of the table payments.
type consumers struct {
	*fixture
	outputPath, subscriberURL string
}

func (f *fixture) startConsumers() consumers {
	c := consumers{fixture: f, outputPath: filepath.Join(f.TempDir(), "changes")}
	c.subscriberURL = testserver.StartPostgres(f, "wal_retrieve_retry_interval=200ms").URL
	f.executeSQL(f.url, createPaymentsSQL, "CREATE PUBLICATION payments FOR TABLE payments",
		"SELECT slot_name FROM pg_create_logical_replication_slot('decoder', 'test_decoding')")
	f.executeSQL(c.subscriberURL, createPaymentsSQL, fmt.Sprintf("CREATE SUBSCRIPTION subscriber CONNECTION '%s' PUBLICATION payments", f.url))
	f.waitForRows(c.subscriberURL, "SELECT srsubstate::text FROM pg_subscription_rel", "r")
	f.startProcess(exec.Command(f.getToolPath("pg_recvlogical"), "--dbname", f.url, "--slot", "decoder", "--start",
		"--fsync-interval", "1", "--status-interval", "1", "--file", c.outputPath))
	return c
}

// waitForCopies waits until every voting replica is healthy and has the consumers' slots.
func (c consumers) waitForCopies() {
	c.Helper()
	for _, server := range c.listServers(lab.North, lab.Ridge) {
		c.waitForRows(server.DirectURL, listSlotsSQL, "decoder", "siteshift_catalog_horizon", "siteshift_wal_retention", "subscriber")
	}
	labtest.WaitUntil(c, func() error {
		for _, server := range c.listServers(lab.North, lab.Ridge) {
			if !server.Healthy {
				return fmt.Errorf("%s is not healthy", server.Name)
			}
		}
		return nil
	})
}

// readDecodedIDs returns the ids in the output of pg_recvlogical in ascending order, with their repetitions.
func (c consumers) readDecodedIDs() (ids []int64) {
	content, _ := os.ReadFile(c.outputPath)
	for _, match := range insertPattern.FindAllSubmatch(content, -1) {
		id, _ := strconv.ParseInt(string(match[1]), 10, 64)
		ids = append(ids, id)
	}
	slices.Sort(ids)
	return ids
}

// waitForAllPayments waits until both consumers have the payments that exist at the call, and none that does not exist.
func (c consumers) waitForAllPayments() {
	c.Helper()
	var expected []int64
	labtest.WaitUntil(c, func() (err error) {
		expected, err = queryColumn[int64](c.Context(), c.url, listPaymentsSQL)
		return err
	})
	labtest.WaitUntil(c, func() error {
		subscribed, err := queryColumn[int64](c.Context(), c.subscriberURL, listPaymentsSQL)
		if err != nil {
			return err
		}
		decoded := c.readDecodedIDs()
		existing, err := queryColumn[int64](c.Context(), c.url, listPaymentsSQL)
		for name, received := range map[string][]int64{"the subscriber": subscribed, "pg_recvlogical": decoded} {
			missing, unexpected := subtractIDs(expected, received), subtractIDs(received, existing)
			if err == nil && len(missing)+len(unexpected) > 0 {
				err = fmt.Errorf("%s lacks %d payments, and has %d that do not exist", name, len(missing), len(unexpected))
			}
		}
		return err
	})
}

func subtractIDs(ids, sortedOthers []int64) []int64 {
	return slices.DeleteFunc(slices.Clone(ids), func(id int64) bool {
		_, found := slices.BinarySearch(sortedOthers, id)
		return found
	})
}
