#include "go_asm.h"
#include "textflag.h"

// Each vector holds the same word of 16 messages. The names are those of FIPS 180-4, section 6.2.2.

// The truth tables of VPTERNLOGD.
#define XOR3 $0x96
#define CHOOSE $0xca
#define MAJORITY $0xe8

// INTERLEAVE merges each of the first 8 vectors at source with the one 8 later, into 16 vectors at target.
// Four of these transpose a matrix of 16 by 16 words.
#define INTERLEAVE_PAIR(source, target, index) \
	VMOVDQU32 (64*index)(source), Z8;            \
	VMOVDQU32 (64*index+512)(source), Z9;        \
	VMOVDQA32 Z8, Z10;                           \
	VPERMT2D  Z9, Z13, Z8;                       \
	VPERMT2D  Z9, Z14, Z10;                      \
	VMOVDQU32 Z8, (128*index)(target);           \
	VMOVDQU32 Z10, (128*index+64)(target)

#define INTERLEAVE(source, target) \
	INTERLEAVE_PAIR(source, target, 0); INTERLEAVE_PAIR(source, target, 1); \
	INTERLEAVE_PAIR(source, target, 2); INTERLEAVE_PAIR(source, target, 3); \
	INTERLEAVE_PAIR(source, target, 4); INTERLEAVE_PAIR(source, target, 5); \
	INTERLEAVE_PAIR(source, target, 6); INTERLEAVE_PAIR(source, target, 7)

// TRANSPOSE uses the 32 vectors at R8 and R9 as scratch space.
#define TRANSPOSE(source, target) \
	INTERLEAVE(source, R8); INTERLEAVE(R8, R9); INTERLEAVE(R9, R8); INTERLEAVE(R8, target)

// ADD_SIGMA adds to sum the exclusive or of two rotations of x and of a third rotation or shift.
#define ADD_SIGMA(x, first, second, OPERATION, third, sum) \
	VPRORD     $first, x, Z8;     \
	VPRORD     $second, x, Z9;    \
	OPERATION  $third, x, Z10;    \
	VPTERNLOGD XOR3, Z10, Z9, Z8; \
	VPADDD     Z8, sum, sum

#define ADD_FUNCTION(table, x, y, z, sum) \
	VMOVDQA32  x, Z8;           \
	VPTERNLOGD table, z, y, Z8; \
	VPADDD     Z8, sum, sum

// ROUND takes W from AX and K from BX. It leaves the new e in d, and the new a in h.
#define ROUND(index, a, b, c, d, e, f, g, h) \
	VPADDD      (64*index)(AX), h, h;  \
	VPADDD.BCST (4*index)(BX), h, h;   \
	ADD_FUNCTION(CHOOSE, e, f, g, h);  \
	ADD_SIGMA(e, 6, 11, VPRORD, 25, h); \
	VPADDD      h, d, d;               \
	ADD_FUNCTION(MAJORITY, a, b, c, h); \
	ADD_SIGMA(a, 2, 13, VPRORD, 22, h)

#define START_WORD(index, word) VPBROADCASTD (laneConstants_initialState+4*index)(DX), word

#define FINISH_WORD(index, word) \
	VPADDD.BCST (laneConstants_initialState+4*index)(DX), word, word; \
	VPSHUFB     Z15, word, word;                                      \
	VMOVDQU32   word, (64*index)(SI)

// func hashWithAVX512(blocks *laneBlocks, constants *laneConstants)
//
// The frame holds the 64 vectors of W, aligned, at SI.
TEXT ·hashWithAVX512(SB), 0, $4160-16
	MOVQ      blocks+0(FP), DI
	MOVQ      constants+8(FP), DX
	LEAQ      63(SP), SI
	ANDQ      $-64, SI
	LEAQ      1024(SI), R8
	LEAQ      2048(SI), R9
	VMOVDQU32 laneConstants_lowInterleave(DX), Z13
	VMOVDQU32 laneConstants_highInterleave(DX), Z14
	VMOVDQU32 laneConstants_byteSwap(DX), Z15
	TRANSPOSE(DI, SI)
	MOVQ      SI, AX

swapBytes:
	VMOVDQU32 (AX), Z8
	VPSHUFB   Z15, Z8, Z8
	VMOVDQU32 Z8, (AX)
	ADDQ      $64, AX
	CMPQ      AX, R8
	JNE       swapBytes
	LEAQ      4096(SI), CX

extendSchedule:
	VMOVDQU32 (-16*64)(AX), Z0
	VMOVDQU32 (-15*64)(AX), Z1
	VMOVDQU32 (-2*64)(AX), Z2
	VPADDD    (-7*64)(AX), Z0, Z0
	ADD_SIGMA(Z1, 7, 18, VPSRLD, 3, Z0)
	ADD_SIGMA(Z2, 17, 19, VPSRLD, 10, Z0)
	VMOVDQU32 Z0, (AX)
	ADDQ      $64, AX
	CMPQ      AX, CX
	JNE       extendSchedule

	START_WORD(0, Z0); START_WORD(1, Z1); START_WORD(2, Z2); START_WORD(3, Z3)
	START_WORD(4, Z4); START_WORD(5, Z5); START_WORD(6, Z6); START_WORD(7, Z7)
	MOVQ SI, AX
	LEAQ laneConstants_rounds(DX), BX

runRounds:
	ROUND(0, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7)
	ROUND(1, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6)
	ROUND(2, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5)
	ROUND(3, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4)
	ROUND(4, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3)
	ROUND(5, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2)
	ROUND(6, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1)
	ROUND(7, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0)
	ADDQ $512, AX
	ADDQ $32, BX
	CMPQ AX, CX
	JNE  runRounds

	FINISH_WORD(0, Z0); FINISH_WORD(1, Z1); FINISH_WORD(2, Z2); FINISH_WORD(3, Z3)
	FINISH_WORD(4, Z4); FINISH_WORD(5, Z5); FINISH_WORD(6, Z6); FINISH_WORD(7, Z7)
	TRANSPOSE(SI, DI)
	VZEROUPPER
	RET
