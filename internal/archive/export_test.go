package archive

import (
	"context"

	"github.com/minio/minio-go/v7"
)

// The tests of the package archive_test reach these.
const PartBytes = partBytes

var StallLimit = &stallLimit

// DeleteMarker leaves a bucket's files as release 0.4.0 wrote them.
func DeleteMarker(ctx context.Context, a Archive) error {
	b := a.(*bucket)
	return b.s3.RemoveObject(ctx, b.name, b.prefix+markerName, minio.RemoveObjectOptions{})
}
