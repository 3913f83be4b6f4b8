#include "textflag.h"

// reverse turns a big-endian counter into a little-endian one, and back.
DATA reverse<>+0(SB)/8, $0x08090a0b0c0d0e0f
DATA reverse<>+8(SB)/8, $0x0001020304050607
GLOBL reverse<>(SB), RODATA|NOPTR, $16

// steps holds the numbers 0 to 4, of 128 bits each.
DATA steps<>+16(SB)/8, $1
DATA steps<>+32(SB)/8, $2
DATA steps<>+48(SB)/8, $3
DATA steps<>+64(SB)/8, $4
GLOBL steps<>(SB), RODATA|NOPTR, $80

// Z0 to Z7 hold 32 blocks, Z8 the next four counters, and Z16 to Z26 the round keys.
#define COUNT(z) VPSHUFB Z9, Z8, z; VPADDQ Z10, Z8, Z8
#define ROUND(op, key) op key, Z0, Z0; op key, Z1, Z1; op key, Z2, Z2; op key, Z3, Z3; op key, Z4, Z4; op key, Z5, Z5; op key, Z6, Z6; op key, Z7, Z7
#define SUM(z, at) VPMULLW Z11, z, z; VPADDW at(DI), z, z; VMOVDQU64 z, at(DI)

// func addStream512(s *SetHash, keys *[11][2]uint64, counter *Digest, times uint16)
TEXT ·addStream512(SB), NOSPLIT, $0-26
	MOVQ    s+0(FP), DI
	MOVQ    keys+8(FP), SI
	MOVQ    counter+16(FP), AX
	MOVWLZX times+24(FP), BX

	VBROADCASTI32X4 reverse<>(SB), Z9
	VBROADCASTI32X4 steps<>+64(SB), Z10
	VPBROADCASTW    BX, Z11
	VBROADCASTI32X4 (AX), Z8
	VPSHUFB         Z9, Z8, Z8
	VPADDQ          steps<>(SB), Z8, Z8

	VBROADCASTI32X4 0(SI), Z16
	VBROADCASTI32X4 16(SI), Z17
	VBROADCASTI32X4 32(SI), Z18
	VBROADCASTI32X4 48(SI), Z19
	VBROADCASTI32X4 64(SI), Z20
	VBROADCASTI32X4 80(SI), Z21
	VBROADCASTI32X4 96(SI), Z22
	VBROADCASTI32X4 112(SI), Z23
	VBROADCASTI32X4 128(SI), Z24
	VBROADCASTI32X4 144(SI), Z25
	VBROADCASTI32X4 160(SI), Z26

	MOVQ $4, CX

quarter:
	COUNT(Z0)
	COUNT(Z1)
	COUNT(Z2)
	COUNT(Z3)
	COUNT(Z4)
	COUNT(Z5)
	COUNT(Z6)
	COUNT(Z7)
	ROUND(VPXORQ, Z16)
	ROUND(VAESENC, Z17)
	ROUND(VAESENC, Z18)
	ROUND(VAESENC, Z19)
	ROUND(VAESENC, Z20)
	ROUND(VAESENC, Z21)
	ROUND(VAESENC, Z22)
	ROUND(VAESENC, Z23)
	ROUND(VAESENC, Z24)
	ROUND(VAESENC, Z25)
	ROUND(VAESENCLAST, Z26)
	SUM(Z0, 0)
	SUM(Z1, 64)
	SUM(Z2, 128)
	SUM(Z3, 192)
	SUM(Z4, 256)
	SUM(Z5, 320)
	SUM(Z6, 384)
	SUM(Z7, 448)
	ADDQ $512, DI
	DECQ CX
	JNZ  quarter

	VZEROUPPER
	RET

// The same for two blocks in each register. Y12 holds the round key.
#define COUNT2(y) VPSHUFB Y9, Y8, y; VPADDQ Y10, Y8, Y8
#define ROUND2(op, at) VBROADCASTI128 at(SI), Y12; op Y12, Y0, Y0; op Y12, Y1, Y1; op Y12, Y2, Y2; op Y12, Y3, Y3; op Y12, Y4, Y4; op Y12, Y5, Y5; op Y12, Y6, Y6; op Y12, Y7, Y7
#define SUM2(y, at) VPMULLW Y11, y, y; VPADDW at(DI), y, y; VMOVDQU y, at(DI)

// func addStream256(s *SetHash, keys *[11][2]uint64, counter *Digest, times uint16)
TEXT ·addStream256(SB), NOSPLIT, $0-26
	MOVQ    s+0(FP), DI
	MOVQ    keys+8(FP), SI
	MOVQ    counter+16(FP), AX
	MOVWLZX times+24(FP), BX

	VBROADCASTI128 reverse<>(SB), Y9
	VBROADCASTI128 steps<>+32(SB), Y10
	VMOVD          BX, X11
	VPBROADCASTW   X11, Y11
	VBROADCASTI128 (AX), Y8
	VPSHUFB        Y9, Y8, Y8
	VPADDQ         steps<>(SB), Y8, Y8

	MOVQ $8, CX

eighth:
	COUNT2(Y0); COUNT2(Y1); COUNT2(Y2); COUNT2(Y3); COUNT2(Y4); COUNT2(Y5); COUNT2(Y6); COUNT2(Y7)
	ROUND2(VPXOR, 0)
	ROUND2(VAESENC, 16); ROUND2(VAESENC, 32); ROUND2(VAESENC, 48); ROUND2(VAESENC, 64); ROUND2(VAESENC, 80)
	ROUND2(VAESENC, 96); ROUND2(VAESENC, 112); ROUND2(VAESENC, 128); ROUND2(VAESENC, 144); ROUND2(VAESENCLAST, 160)
	SUM2(Y0, 0); SUM2(Y1, 32); SUM2(Y2, 64); SUM2(Y3, 96); SUM2(Y4, 128); SUM2(Y5, 160); SUM2(Y6, 192); SUM2(Y7, 224)
	ADDQ $256, DI
	DECQ CX
	JNZ  eighth

	VZEROUPPER
	RET

// func hasVAES() bool
TEXT ·hasVAES(SB), NOSPLIT, $0-1
	MOVL  $7, AX
	XORL  CX, CX
	CPUID
	BTL   $9, CX
	SETCS ret+0(FP)
	RET

// The same for one block in each register. X12 holds the round key, or what is summed.
#define COUNT1(x) VPSHUFB X9, X8, x; VPADDQ X10, X8, X8
#define ROUND1(op, at) VMOVDQU at(SI), X12; op X12, X0, X0; op X12, X1, X1; op X12, X2, X2; op X12, X3, X3; op X12, X4, X4; op X12, X5, X5; op X12, X6, X6; op X12, X7, X7
#define SUM1(x, at) VPMULLW X11, x, x; VPADDW at(DI), x, x; VMOVDQU x, at(DI)

// func addStream128(s *SetHash, keys *[11][2]uint64, counter *Digest, times uint16)
TEXT ·addStream128(SB), NOSPLIT, $0-26
	MOVQ    s+0(FP), DI
	MOVQ    keys+8(FP), SI
	MOVQ    counter+16(FP), AX
	MOVWLZX times+24(FP), BX

	VMOVDQU      reverse<>(SB), X9
	VMOVDQU      steps<>+16(SB), X10
	VMOVD        BX, X11
	VPBROADCASTW X11, X11
	VMOVDQU      (AX), X8
	VPSHUFB      X9, X8, X8

	MOVQ $16, CX

sixteenth:
	COUNT1(X0)
	COUNT1(X1)
	COUNT1(X2)
	COUNT1(X3)
	COUNT1(X4)
	COUNT1(X5)
	COUNT1(X6)
	COUNT1(X7)
	ROUND1(VPXOR, 0)
	ROUND1(VAESENC, 16)
	ROUND1(VAESENC, 32)
	ROUND1(VAESENC, 48)
	ROUND1(VAESENC, 64)
	ROUND1(VAESENC, 80)
	ROUND1(VAESENC, 96)
	ROUND1(VAESENC, 112)
	ROUND1(VAESENC, 128)
	ROUND1(VAESENC, 144)
	ROUND1(VAESENCLAST, 160)
	SUM1(X0, 0)
	SUM1(X1, 16)
	SUM1(X2, 32)
	SUM1(X3, 48)
	SUM1(X4, 64)
	SUM1(X5, 80)
	SUM1(X6, 96)
	SUM1(X7, 112)
	ADDQ $128, DI
	DECQ CX
	JNZ  sixteenth

	RET
