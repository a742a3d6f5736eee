package redis

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"siteshift.example/siteshift/internal/agent/engine"
)

// agentClientName names the engine's own connections.
const agentClientName = "siteshift-agent"

// handshakeCommands are all that a tunnel or a probe of the agent has sent before it can be recognized.
var handshakeCommands = []string{"NULL", "hello", "auth", "ping", "replconf", "psync", "client|setname", "client|setinfo"}

func (e *Engine) listClients(ctx context.Context) (clients []map[string]string, err error) {
	text, err := e.client.ClientList(ctx).Result()
	if err != nil {
		return nil, fmt.Errorf("CLIENT LIST has failed: %w", err)
	}
	for line := range strings.Lines(text) {
		client := map[string]string{}
		for field := range strings.FieldsSeq(line) {
			name, value, _ := strings.Cut(field, "=")
			client[name] = value
		}
		clients = append(clients, client)
	}
	return clients, nil
}

// ListConnections implements engine.Adopter. It omits replication links.
func (e *Engine) ListConnections(ctx context.Context) (connections []engine.Connection, err error) {
	clients, err := e.listClients(ctx)
	for _, client := range clients {
		isReplication := strings.Contains(client["flags"], "M") || strings.Contains(client["flags"], "S")
		if isReplication || client["name"] == agentClientName || slices.Contains(handshakeCommands, client["cmd"]) {
			continue
		}
		id, _ := strconv.ParseInt(client["id"], 10, 64)
		connection := engine.Connection{ID: id, Address: client["addr"], User: client["user"], Application: client["name"]}
		if strings.Contains(client["flags"], "U") {
			connection.Address = ""
		}
		connections = append(connections, connection)
	}
	return connections, err
}

// TerminateConnection implements engine.Adopter.
func (e *Engine) TerminateConnection(ctx context.Context, connection engine.Connection) error {
	return e.client.ClientKillByFilter(ctx, "ID", strconv.FormatInt(connection.ID, 10)).Err()
}
