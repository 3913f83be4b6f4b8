//go:build long

package crosscheck

func init() { randomPrograms, stride = 5000, 1 }
