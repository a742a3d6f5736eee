package audit

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/store"
)

const (
	formatVersion = 1
	headKey       = "/audit/head"
	// pagePrefix starts the key of each page, which is the JSON array of one append.
	pagePrefix = "/audit/pages/"
	// DefaultMaxByteCount is the size of the pages that a log keeps.
	DefaultMaxByteCount = 16 << 20
	maxPageLength       = 256
	maxMessageLength    = 2 << 10
)

var errConflict = errors.New("another control node has appended to the audit log")

// Log is the audit log in one site store.
type Log struct {
	Store        clientv3.KV
	MaxByteCount int64
}

// head is the value of headKey.
type head struct {
	FormatVersion int `json:"format_version"`
	// ByteCount is the size of all pages ever written. A page's key is its offset among them.
	ByteCount int64  `json:"byte_count"`
	Cursor    cursor `json:"cursor"`
}

func formatPageKey(offset int64) string { return fmt.Sprintf("%s%020d", pagePrefix, offset) }

func (l Log) readHead(ctx context.Context) (head, int64, error) {
	current, revision, err := store.GetJSON[head](ctx, l.Store, headKey)
	if err == nil && revision != 0 && current.FormatVersion != formatVersion {
		err = fmt.Errorf("the audit log has format_version %d, but this build reads version %d", current.FormatVersion, formatVersion)
	}
	current.FormatVersion = formatVersion
	return current, revision, err
}

// Append stores the entries that observations, oldest first, add to the log. The entries and the
// cursor change in one compare-and-swap, so a repeated call adds nothing.
func (l Log) Append(ctx context.Context, observations []Observation) error {
	return l.appendWithRetries(ctx, func(position *cursor) (entries []api.AuditEntry) {
		for _, observation := range observations {
			entries = append(entries, position.collectEntries(observation)...)
		}
		return entries
	})
}

// AppendEntry stores entries that no observation implies.
func (l Log) AppendEntry(ctx context.Context, entries ...api.AuditEntry) error {
	return l.appendWithRetries(ctx, func(*cursor) []api.AuditEntry { return entries })
}

func (l Log) appendWithRetries(ctx context.Context, collectEntries func(*cursor) []api.AuditEntry) error {
	for {
		if err := l.tryAppend(ctx, collectEntries); !errors.Is(err, errConflict) {
			return err
		}
	}
}

func (l Log) tryAppend(ctx context.Context, collectEntries func(*cursor) []api.AuditEntry) error {
	current, revision, err := l.readHead(ctx)
	if err != nil {
		return err
	}
	entries := collectEntries(&current.Cursor)
	if len(entries) == 0 {
		return nil
	}
	for index := range entries {
		entries[index].Message = fmt.Sprintf("%.*s", maxMessageLength, entries[index].Message)
	}
	var writes []clientv3.Op
	for page := range slices.Chunk(entries, maxPageLength) {
		encoded, err := json.Marshal(page)
		if err != nil {
			return err
		}
		writes = append(writes, clientv3.OpPut(formatPageKey(current.ByteCount), string(encoded)))
		current.ByteCount += int64(len(encoded))
	}
	encodedHead, err := json.Marshal(current)
	if err != nil {
		return err
	}
	writes = append(writes, clientv3.OpPut(headKey, string(encodedHead)))
	response, err := l.Store.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision(headKey), "=", revision)).Then(writes...).Commit()
	if err == nil && !response.Succeeded {
		return errConflict
	}
	if excess := current.ByteCount - l.MaxByteCount; err == nil && excess > 0 {
		_, err = l.Store.Delete(ctx, pagePrefix, clientv3.WithRange(formatPageKey(excess)))
	}
	return err
}

// ReadEntries returns the log, with the entries that latest will add to it.
func (l Log) ReadEntries(ctx context.Context, latest Observation) ([]api.AuditEntry, error) {
	// The head comes first: an append in between causes duplicates, and no gap.
	current, _, err := l.readHead(ctx)
	if err != nil {
		return nil, err
	}
	entries, err := l.readPages(ctx, pagePrefix, clientv3.WithPrefix())
	if err != nil {
		return nil, err
	}
	return append(entries, current.Cursor.collectEntries(latest)...), nil
}

func (l Log) readPages(ctx context.Context, key string, keyRange clientv3.OpOption) ([]api.AuditEntry, error) {
	response, err := l.Store.Get(ctx, key, keyRange)
	if err != nil {
		return nil, err
	}
	var entries []api.AuditEntry
	for _, stored := range response.Kvs {
		var page []api.AuditEntry
		if err := json.Unmarshal(stored.Value, &page); err != nil {
			return nil, fmt.Errorf("decode %s from the site store: %w", stored.Key, err)
		}
		entries = append(entries, page...)
	}
	return entries, nil
}
