// Package workloads holds the workload files that are built into the binary.
// README.md describes them and their format.
package workloads

import "embed"

// Files holds NAME.json for each workload.
//
//go:embed *.json
var Files embed.FS
