package iblt

import (
	"math"
	"math/bits"

	"golang.org/x/sys/cpu"
)

// The library's counter mode allocates for each stream, takes one block for each instruction, and writes to memory.
// The assembly sums the stream straight from the registers, and takes two or four blocks at once where it can.
var (
	has512 = cpu.X86.HasAVX512VAES && cpu.X86.HasAVX512BW
	has256 = has128 && hasVAES() // as on AMD's Zen 3. Package cpu tells of VAES only beside AVX-512
	has128 = cpu.X86.HasAES && cpu.X86.HasAVX2
)

// roundKeys is the key schedule of stretcher.
var roundKeys = [11][2]uint64{
	{0x2074636964726576, 0x6873616820746573},
	{0x014389f12137ea98, 0x49448dea2137ec82},
	{0xa74f7836a60cf1c7, 0xcf3c195e867894b4},
	{0x59c96221fe861a17, 0x108defcbdfb1f695},
	{0xb88525e1e14c47c0, 0x77b93cbf6734d374},
	{0x513c34dae9b9113b, 0x41b1db113608e7ae},
	{0x3a06ed786b3ad9a2, 0x4dbfd1c70c0e0ad6},
	{0x97df3ca4add9d1dc, 0xd66ee7b59bd13672},
	{0xeff0726c782f4ec8, 0xa24fa3ab7421441e},
	{0xf5e5b8b51a15cad9, 0x238b5f0081c4fcab},
	{0x8cd64f957933f720, 0x2e99ec3e0d12b33e},
}

// addInRegisters adds h to the set so many times, modulo 2^16, and reports whether it could.
func (s *SetHash) addInRegisters(h Digest, times uint16) bool {
	const blocks = uint64(len(stretched{}) / 16)
	switch {
	case bits.ReverseBytes64(h[1]) > math.MaxUint64-blocks:
		return false // the assembly counts in 64 bits, without a carry
	case has512:
		addStream512(s, &roundKeys, &h, times)
	case has256:
		addStream256(s, &roundKeys, &h, times)
	case has128:
		addStream128(s, &roundKeys, &h, times)
	default:
		return false
	}
	return true
}

//go:noescape
func addStream512(s *SetHash, keys *[11][2]uint64, counter *Digest, times uint16)

//go:noescape
func addStream256(s *SetHash, keys *[11][2]uint64, counter *Digest, times uint16)

func hasVAES() bool

//go:noescape
func addStream128(s *SetHash, keys *[11][2]uint64, counter *Digest, times uint16)
