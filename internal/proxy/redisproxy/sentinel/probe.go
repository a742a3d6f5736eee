package sentinel

import (
	"bufio"
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/protocol/resp"
)

const probeTimeout = time.Second

// findPrimary returns the address of the server that is a primary and has more replicas than any other, or "".
// A deposed primary keeps its role until its manager reaches it.
func findPrimary(ctx context.Context, resource inventory.Resource) (address string) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	replicaCounts := make([]int, len(resource.Replicas))
	var probes sync.WaitGroup
	for index, replica := range resource.Replicas {
		probes.Go(func() { replicaCounts[index] = countReplicas(ctx, replica.Address, resource.Settings["requirepass"]) })
	}
	probes.Wait()
	maxCount := slices.Max(replicaCounts)
	index := slices.Index(replicaCounts, maxCount)
	if maxCount < 0 || slices.Contains(replicaCounts[index+1:], maxCount) {
		return ""
	}
	return resource.Replicas[index].Address
}

// countReplicas returns -1 unless the server at address answers as a primary.
func countReplicas(ctx context.Context, address, password string) int {
	server, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return -1
	}
	defer server.Close()
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	_, _ = server.Write(append(resp.EncodeCommand("AUTH", "default", password), resp.EncodeCommand("ROLE")...))
	reader := bufio.NewReader(server)
	_, _ = resp.ReadValue(reader) // the reply to ROLE shows a failure too
	reply, err := resp.ReadValue(reader)
	if err != nil {
		return -1
	}
	if fields := reply.ListElements(); len(fields) == 3 && fields[0].GetText() == "master" {
		return len(fields[2].ListElements())
	}
	return -1
}
