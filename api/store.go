package api

import (
	"crypto/tls"
	"net"
	"net/http"
	"time"

	"siteshift.example/siteshift/internal/domain"
)

// BackupStore returns a linearizable copy of the called control node's site store.
const BackupStore Unary[Empty, StoreBackup] = "/siteshift.v1.Control/BackupStore"

// StoreBackup is the content of a site store at one revision.
type StoreBackup struct {
	Site      domain.Site `json:"site"`
	CreatedAt time.Time   `json:"created_at"`
	// Entries maps each key to its value.
	Entries map[string][]byte `json:"entries"`
}

// NewTLSClient returns a client for a server that authenticates by mutual TLS, without a bearer
// token.
func NewTLSClient(config *tls.Config) *Client {
	dialer := &tls.Dialer{NetDialer: &net.Dialer{Timeout: time.Second}, Config: config}
	return &Client{transport: &http.Transport{DialContext: dialer.DialContext, IdleConnTimeout: time.Minute}}
}
