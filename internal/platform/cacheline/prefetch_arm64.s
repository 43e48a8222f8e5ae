#include "textflag.h"

TEXT ·Prefetch(SB), NOSPLIT, $0-8
	MOVD address+0(FP), R0
	PRFM (R0), PLDL1KEEP
	RET

TEXT ·prefetchAll(SB), NOSPLIT, $0-16
	MOVD addresses+0(FP), R1
	MOVD count+8(FP), R2
	B check
next:
	MOVD.P 8(R1), R0
	PRFM (R0), PLDL1KEEP
check:
	SUBS $1, R2
	BGE next
	RET

TEXT ·prefetchLines(SB), NOSPLIT, $0-16
	MOVD start+0(FP), R0
	MOVD end+8(FP), R1
	CMP R1, R0
	BHS done
	AND $-64, R0
next:
	PRFM (R0), PLDL1KEEP
	ADD $64, R0
	CMP R1, R0
	BLO next
done:
	RET
