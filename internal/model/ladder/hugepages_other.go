//go:build !linux || !(amd64 || arm64) || race

package ladder

func preferHugePages(int) {}
