package inventory

import (
	"os"
	"slices"

	"siteshift.example/siteshift/internal/domain"
)

// UnreleasedKindVariable names the one unreleased kind that an inventory may use. It is for the tests of that kind's engine.
const UnreleasedKindVariable = "SITESHIFT_TEST_UNRELEASED_KIND"

func listAcceptedKinds() []domain.ResourceKind {
	return slices.DeleteFunc(domain.ListKinds(), func(kind domain.ResourceKind) bool {
		return kind.GetDescriptor().IsUnreleased && os.Getenv(UnreleasedKindVariable) != string(kind)
	})
}
