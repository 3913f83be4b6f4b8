//go:build !linux

package socket

func (*Conn) watch() bool { return false }

func (*Conn) unwatch() {}
