package upgrade

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"time"

	"quorate/internal/state/auth"
	"quorate/internal/state/command"
	"quorate/internal/state/session"
	"quorate/internal/wire"
)

// applySessionPoolScenario fills both pools of write sessions, and then evicts busy and idle sessions.
func (l *logRecorder) applySessionPoolScenario() {
	for index := range session.MaxSessions + 4096 {
		userIndex := index % 2
		if index >= session.MaxSessions {
			userIndex = l.random.IntN(4)
		}
		if index%1024 == 0 {
			l.beginEntry(time.Second)
		}
		caller := auth.Identity{Name: fmt.Sprint("user", userIndex)}
		registration := wire.Registration{Secret: l.random.Uint64()}
		binary.LittleEndian.PutUint64(registration.SocketName[:], uint64(index))
		l.digest.Write(l.applyCommand(command.Append(nil, command.KindRegisterSession, caller, registration.Encode())))
		secretAndSalt := sha256.Sum256(registration.Encode())
		l.digest.Write(l.applyCommand(command.Append(nil, command.KindOpenClientSession, caller, secretAndSalt[:12])))
	}
	l.recordState()
}
