package archive

// The tests of the package archive_test reach these.
const PartBytes = partBytes

var StallLimit = &stallLimit
