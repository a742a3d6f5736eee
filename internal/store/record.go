package store

import (
	"context"
	"fmt"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/ownership"
)

// RecordPrefix starts the key of each resource's JSON ownership.Record. The resource name follows it.
const RecordPrefix = "/records/"

// maxConcurrentCreations limits the records that are created in parallel.
const maxConcurrentCreations = 32

// UpdateRecord applies transition to the record of resource, linearizably. A rejected transition is
// not an error: the response holds the reason and the current record.
func (s *Store) UpdateRecord(ctx context.Context, resource string, transition ownership.Transition) (api.UpdateRecordResponse, error) {
	if !s.resources[resource] {
		return api.UpdateRecordResponse{}, connect.NewError(connect.CodeNotFound, fmt.Errorf("resource %q is not in the inventory", resource))
	}
	var rejection error
	record, err := UpdateJSON(ctx, s.client, RecordPrefix+resource, func(record *ownership.Record) error {
		if *record == (ownership.Record{}) {
			*record = ownership.NewRecord(s.isSourceSite)
		}
		if record.FormatVersion != ownership.RecordFormatVersion {
			return fmt.Errorf("the record of %q has format_version %d, but this build reads version %d", resource, record.FormatVersion, ownership.RecordFormatVersion)
		}
		*record, rejection = record.Apply(transition)
		return nil
	})
	if err != nil {
		return api.UpdateRecordResponse{}, err
	}
	response := api.UpdateRecordResponse{Record: record}
	if rejection != nil {
		response.Rejection = rejection.Error()
	}
	return response, nil
}

// createRecords stores the initial record of each resource that has none.
func (s *Store) createRecords(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentCreations)
	for resource := range s.resources {
		group.Go(func() error {
			_, err := s.UpdateRecord(ctx, resource, ownership.Transition{Kind: ownership.Read})
			return err
		})
	}
	return group.Wait()
}
