#include "textflag.h"

TEXT ·Prefetch(SB), NOSPLIT, $0-8
	MOVQ address+0(FP), AX
	PREFETCHT0 (AX)
	RET

TEXT ·prefetchAll(SB), NOSPLIT, $0-16
	MOVQ addresses+0(FP), SI
	MOVQ count+8(FP), CX
	JMP check
next:
	MOVQ (SI), AX
	PREFETCHT0 (AX)
	ADDQ $8, SI
check:
	DECQ CX
	JGE next
	RET

TEXT ·prefetchLines(SB), NOSPLIT, $0-16
	MOVQ start+0(FP), AX
	MOVQ end+8(FP), CX
	CMPQ AX, CX
	JCC done
	ANDQ $-64, AX
next:
	PREFETCHT0 (AX)
	ADDQ $64, AX
	CMPQ AX, CX
	JCS next
done:
	RET
