#include "textflag.h"

// func issuePrefetches(addresses []uintptr)
TEXT ·issuePrefetches(SB), NOSPLIT, $0-24
	MOVQ  addresses_base+0(FP), AX
	MOVQ  addresses_len+8(FP), BX
	TESTQ BX, BX
	JEQ   done

loop:
	MOVQ       (AX), CX
	PREFETCHT0 (CX)
	ADDQ       $8, AX
	DECQ       BX
	JNE        loop

done:
	RET

// func issueWritePrefetches(addresses []uintptr)
TEXT ·issueWritePrefetches(SB), NOSPLIT, $0-24
	MOVQ  addresses_base+0(FP), AX
	MOVQ  addresses_len+8(FP), BX
	TESTQ BX, BX
	JEQ   done

loop:
	MOVQ (AX), CX

	// PREFETCHW (CX), which the assembler lacks.
	BYTE $0x0f; BYTE $0x0d; BYTE $0x09
	ADDQ $8, AX
	DECQ BX
	JNE  loop

done:
	RET
