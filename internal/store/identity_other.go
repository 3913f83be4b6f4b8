//go:build !linux

package store

import "io/fs"

func identityOf(fs.FileInfo) fileIdentity { return unidentified }
