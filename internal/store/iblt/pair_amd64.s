#include "textflag.h"

// words turns big-endian words into little-endian ones, and whole reverses all 16 bytes.
DATA words<>+0(SB)/8, $0x0405060700010203
DATA words<>+8(SB)/8, $0x0c0d0e0f08090a0b
GLOBL words<>(SB), RODATA|NOPTR, $16

DATA whole<>+0(SB)/8, $0x08090a0b0c0d0e0f
DATA whole<>+8(SB)/8, $0x0001020304050607
GLOBL whole<>(SB), RODATA|NOPTR, $16

// initial is SHA-256's first state, in the order that the instructions use: F, E, B, A, and H, G, D, C.
DATA initial<>+0(SB)/8, $0x510e527f9b05688c
DATA initial<>+8(SB)/8, $0x6a09e667bb67ae85
DATA initial<>+16(SB)/8, $0x1f83d9ab5be0cd19
DATA initial<>+24(SB)/8, $0x3c6ef372a54ff53a
GLOBL initial<>(SB), RODATA|NOPTR, $32

// One input has its state in X1 and X2, and its last 16 words in X3 to X6. The other has X7 and X8, and X9 to X12.
#define LOAD(at, a, b) VMOVDQU at(SI), a; VPSHUFB X14, a, a; VMOVDQU at(DI), b; VPSHUFB X14, b, b
#define FOUR(at, w, abef, cdgh) VPADDD at(AX), w, X0; SHA256RNDS2 X0, abef, cdgh; VPSHUFD $0x0e, X0, X0; SHA256RNDS2 X0, cdgh, abef
#define ROUNDS(at, a, b) FOUR(at, a, X1, X2); FOUR(at, b, X7, X8)
#define NEXT(w0, w1, w2, w3) SHA256MSG1 w1, w0; VPALIGNR $4, w2, w3, X13; VPADDD X13, w0, w0; SHA256MSG2 w3, w0
#define SIXTEEN(at) \
	NEXT(X3, X4, X5, X6); NEXT(X9, X10, X11, X12); ROUNDS(at, X3, X9); \
	NEXT(X4, X5, X6, X3); NEXT(X10, X11, X12, X9); ROUNDS(at+16, X4, X10); \
	NEXT(X5, X6, X3, X4); NEXT(X11, X12, X9, X10); ROUNDS(at+32, X5, X11); \
	NEXT(X6, X3, X4, X5); NEXT(X12, X9, X10, X11); ROUNDS(at+48, X6, X12)
#define DIGEST(abef, cdgh, to) VPUNPCKHQDQ abef, cdgh, X0; VPSHUFB whole<>(SB), X0, X0; VMOVDQU X0, (to)

// func hashPair(toA, toB *Digest, a, b *byte, bytes int, constants *[64]uint32)
TEXT ·hashPair(SB), NOSPLIT, $64-48
	MOVQ    a+16(FP), SI
	MOVQ    b+24(FP), DI
	MOVQ    bytes+32(FP), CX
	MOVQ    constants+40(FP), AX
	VMOVDQU words<>(SB), X14
	VMOVDQU initial<>+0(SB), X1
	VMOVDQU initial<>+16(SB), X2
	VMOVDQU X1, X7
	VMOVDQU X2, X8

block:
	VMOVDQU X1, 0(SP)
	VMOVDQU X2, 16(SP)
	VMOVDQU X7, 32(SP)
	VMOVDQU X8, 48(SP)
	LOAD(0, X3, X9); ROUNDS(0, X3, X9)
	LOAD(16, X4, X10); ROUNDS(16, X4, X10)
	LOAD(32, X5, X11); ROUNDS(32, X5, X11)
	LOAD(48, X6, X12); ROUNDS(48, X6, X12)
	SIXTEEN(64)
	SIXTEEN(128)
	SIXTEEN(192)
	VPADDD  0(SP), X1, X1
	VPADDD  16(SP), X2, X2
	VPADDD  32(SP), X7, X7
	VPADDD  48(SP), X8, X8
	ADDQ    $64, SI
	ADDQ    $64, DI
	SUBQ    $64, CX
	JNZ     block

	MOVQ toA+0(FP), SI
	MOVQ toB+8(FP), DI
	DIGEST(X1, X2, SI)
	DIGEST(X7, X8, DI)
	RET

// func hasSHA() bool
TEXT ·hasSHA(SB), NOSPLIT, $0-1
	MOVL  $7, AX
	XORL  CX, CX
	CPUID
	BTL   $29, BX
	SETCS ret+0(FP)
	RET
