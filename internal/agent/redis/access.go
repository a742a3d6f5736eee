package redis

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"time"

	"siteshift.example/siteshift/internal/agent/engine"
)

// agentClientName names the engine's own connections.
const agentClientName = "siteshift-agent"

// ownAddressLifetime outlasts a handshake, and a CLIENT LIST that began before a connection was closed.
const ownAddressLifetime = 30 * time.Second

// handshakeCommands are all that a tunnel or a probe of the agent has sent before it can be recognized.
var handshakeCommands = []string{"NULL", "hello", "auth", "ping", "replconf", "psync", "client|setname", "client|setinfo"}

// dialServer opens a connection that ListConnections omits during its handshake, until ownAddressLifetime after
// the call of releaseAddress.
func (e *Engine) dialServer(ctx context.Context) (connection net.Conn, releaseAddress func(), err error) {
	connection, err = new(net.Dialer).DialContext(ctx, "tcp", e.GetServerAddress())
	if err != nil {
		return nil, nil, err
	}
	address := connection.LocalAddr().String()
	e.ownAddresses.Store(address, connection)
	return connection, func() {
		time.AfterFunc(ownAddressLifetime, func() { e.ownAddresses.CompareAndDelete(address, connection) })
	}, nil
}

// dialBriefly is dialServer for a connection that is named or closed at once.
func (e *Engine) dialBriefly(ctx context.Context) (net.Conn, error) {
	connection, releaseAddress, err := e.dialServer(ctx)
	if err == nil {
		releaseAddress()
	}
	return connection, err
}

// isOwnClient also holds for a new connection without a command, whose dial may not have returned yet.
func (e *Engine) isOwnClient(client map[string]string) bool {
	_, isDialed := e.ownAddresses.Load(client["addr"])
	age, _ := strconv.Atoi(client["age"])
	return client["name"] == agentClientName || isDialed && slices.Contains(handshakeCommands, client["cmd"]) || client["cmd"] == "NULL" && age < 2
}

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
		if isReplication || e.isOwnClient(client) {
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
