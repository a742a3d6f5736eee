package store

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"runtime/debug"

	"connectrpc.com/connect"
	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"

	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/transport/rpc"
)

// hashContentProcedure returns the digest of the called member's content at a revision.
var hashContentProcedure = rpc.NewUnary[contentDigest, contentDigest]("/siteshift.v1.Store/HashContent", rpc.Control)

type contentDigest struct {
	// Revision is 0 in a request for the current content.
	Revision int64  `json:"revision"`
	SHA256   string `json:"sha256,omitempty"`
}

// checkDatabaseFile reads every entry of a stopped member's database file, on whose damage etcd would panic.
func (d disk) checkDatabaseFile() (err error) {
	path := datadir.ToBackendFileName(d.getMemberDirectory())
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%v", cause)
		}
		if err != nil {
			err = fmt.Errorf("%s is unreadable: %w", path, err)
		}
	}()
	database, err := bbolt.Open(path, 0, &bbolt.Options{ReadOnly: true, Timeout: retryInterval})
	if errors.Is(err, bolterrors.ErrTimeout) {
		return nil // The member has started meanwhile, and holds the file's lock.
	}
	if err != nil {
		return err
	}
	defer database.Close()
	return database.View(func(transaction *bbolt.Tx) error { return transaction.ForEach(checkBucket) })
}

func checkBucket(name []byte, bucket *bbolt.Bucket) error {
	var previous []byte
	return bucket.ForEach(func(key, value []byte) error {
		if found, _ := bucket.Cursor().Seek(key); bytes.Compare(previous, key) >= 0 || !bytes.Equal(found, key) {
			return fmt.Errorf("the keys of bucket %.40q are out of order", name)
		}
		previous = key
		if bytes.Equal(name, schema.Key.Name()) {
			return proto.Unmarshal(value, &mvccpb.KeyValue{})
		}
		return nil
	})
}

// hashContent serves hashContentProcedure.
func (s *Store) hashContent(ctx context.Context, request *contentDigest) (*contentDigest, error) {
	running := s.getMember()
	if running == nil {
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("the member is not running"))
	}
	response, err := running.client.Get(ctx, "", clientv3.WithPrefix(), clientv3.WithSerializable(), clientv3.WithRev(request.Revision))
	if err != nil {
		return nil, err
	}
	hash := sha256.New()
	for _, entry := range response.Kvs {
		fmt.Fprintf(hash, "%q %d %d %s", entry.Key, entry.ModRevision, len(entry.Value), entry.Value)
	}
	return &contentDigest{Revision: cmp.Or(request.Revision, response.Header.Revision), SHA256: hex.EncodeToString(hash.Sum(nil))}, nil
}

// compareContent returns nil if a majority of the site's nodes has the content of this member, which has
// restarted from its disk. etcd has checksums in its log, but not in its database file.
func (s *Store) compareContent(ctx context.Context) error {
	own, err := s.hashContent(ctx, &contentDigest{})
	if err != nil {
		return err
	}
	results := make(chan error, len(s.nodes))
	for _, node := range s.nodes {
		go func() { results <- s.compareWithNode(ctx, node, own) }()
	}
	var failures []error
	for answerCount := range len(s.nodes) {
		if err := <-results; err != nil {
			failures = append(failures, err)
		}
		if answerCount+1-len(failures) > len(s.nodes)/2 {
			return nil
		}
	}
	return errors.Join(failures...)
}

func (s *Store) compareWithNode(ctx context.Context, node inventory.Control, own *contentDigest) error {
	if node.Name == s.self.Name {
		return nil
	}
	switch other, err := hashContentProcedure.Call(ctx, s.peerClient, node.PeerAddress, own); {
	case err != nil:
		return fmt.Errorf("%s: %w", node.Name, err)
	case *other != *own:
		return fmt.Errorf("%s has other content at revision %d, so one of the two disks is corrupt", node.Name, own.Revision)
	}
	return nil
}
