//go:build !linux

package store

import "io/fs"

func identityOf(fs.FileInfo) fileIdentity { return unidentified }

func factsOf(string, fs.FileInfo) fileFacts { return fileFacts{} }

func devicesOf(string) []string { return nil }
