//go:build !linux

package evidence

import "io/fs"

func identityOf(fs.FileInfo) FileID { return Unidentified }

func factsOf(string, fs.FileInfo) fileFacts { return fileFacts{} }

func truncationMarkOf(string, truncationMark) (truncationMark, error) { return unknownMark, nil }

func mountOf(string) uint64 { return 0 }

func devicesOf(string) []string { return nil }

func copyUp(string) {}

// KeepsHoles holds only on Linux.
func KeepsHoles(string) bool { return false }
