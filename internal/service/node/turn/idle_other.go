//go:build !linux

package turn

type idleMeter struct{}

func (*idleMeter) read() (cores float64, known bool) { return 0, false }
