#include "go_asm.h"
#include "textflag.h"

// func copyLinesAVX2(lines []neighborLine, visits []visit, arcs, arcEnds []int32, arcCount int) int
TEXT ·copyLinesAVX2(SB), NOSPLIT, $0-112
	MOVQ lines_base+0(FP), R8
	MOVQ visits_base+24(FP), SI
	MOVQ visits_len+32(FP), R9
	MOVQ arcs_base+48(FP), DI
	MOVQ arcEnds_base+72(FP), R10
	MOVQ arcEnds_len+80(FP), R11
	MOVQ arcCount+96(FP), DX
	SUBQ $const_lookAheadCount, R9
	XORQ AX, AX
	JMP  test

loop:
	CMPQ       AX, R9
	JGE        copy
	MOVL       (const_lookAheadCount*visit__size+visit_participant)(SI)(AX*visit__size), BX
	IMUL3Q     $neighborLine__size, BX, BX
	PREFETCHT0 (R8)(BX*1)

copy:
	MOVL   visit_participant(SI)(AX*visit__size), BX
	IMUL3Q $neighborLine__size, BX, BX
	MOVL   neighborLine_length(R8)(BX*1), CX
	CMPL   CX, $const_inlineArcCount
	JGT    done

	// Two overlapping vectors cover the 15 neighbors.
	VMOVDQU neighborLine_neighbors(R8)(BX*1), Y0
	VMOVDQU (neighborLine_neighbors+28)(R8)(BX*1), Y1
	VMOVDQU Y0, (DI)(DX*4)
	VMOVDQU Y1, 28(DI)(DX*4)
	ADDQ    CX, DX
	MOVL    DX, (R10)(AX*4)
	INCQ    AX

test:
	CMPQ AX, R11
	JLT  loop

done:
	VZEROUPPER
	MOVQ AX, ret+104(FP)
	RET

DATA laneIndexes<>+0(SB)/8, $0x0000000100000000
DATA laneIndexes<>+8(SB)/8, $0x0000000300000002
DATA laneIndexes<>+16(SB)/8, $0x0000000500000004
DATA laneIndexes<>+24(SB)/8, $0x0000000700000006
GLOBL laneIndexes<>(SB), RODATA|NOPTR, $32

// func findMemberAVX2(neighbors []int32, members []uint64, direction Direction) int
TEXT ·findMemberAVX2(SB), NOSPLIT, $0-64
	MOVQ         neighbors_base+0(FP), SI
	MOVQ         neighbors_len+8(FP), DX
	MOVQ         members_base+24(FP), DI
	MOVBLZX      direction+48(FP), CX
	VMOVDQU      laneIndexes<>(SB), Y7
	VMOVD        DX, X6
	VPBROADCASTD X6, Y6
	VMOVD        CX, X5
	VPBROADCASTD X5, Y5
	VPCMPEQD     Y4, Y4, Y4
	VPSLLD       $3, Y4, Y8
	VPSRLD       $27, Y4, Y4
	XORQ         AX, AX
	JMP          test

	// Y6 holds the number of the remaining neighbors, Y5 the direction, Y4 31, and Y8 -8.
loop:
	VPCMPGTD   Y7, Y6, Y1
	VPMASKMOVD (SI)(AX*4), Y1, Y0
	VPSRLD     $4, Y0, Y2
	VPXOR      Y3, Y3, Y3
	VPGATHERDD Y1, (DI)(Y2*4), Y3

	// The bit at (2*neighbor + direction) % 32 moves to the sign.
	VPADDD    Y0, Y0, Y0
	VPOR      Y5, Y0, Y0
	VPANDN    Y4, Y0, Y0
	VPSLLVD   Y0, Y3, Y3
	VMOVMSKPS Y3, BX
	TESTL     BX, BX
	JNE       found
	VPADDD    Y8, Y6, Y6
	ADDQ      $8, AX

test:
	CMPQ AX, DX
	JLT  loop
	VZEROUPPER
	MOVQ DX, ret+56(FP)
	RET

found:
	BSFL BX, BX
	ADDQ BX, AX
	VZEROUPPER
	MOVQ AX, ret+56(FP)
	RET
