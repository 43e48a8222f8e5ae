package upgrade

import (
	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"quorate/api/coordinationpb"
	"quorate/internal/state/command"
)

// applyTenureScenario mixes transfers with fences on mod revisions, and resets of a barrier with late arrivals.
func (l *logRecorder) applyTenureScenario() {
	r := &coordinationRecorder{logRecorder: l, epochs: map[int64]uint64{}, successCounts: map[command.Kind]int{}}
	l.applyRandomEntries(func() {
		switch l.random.IntN(8) {
		case 0:
			holder := r.drawContender(l.drawLockName())
			fence := &coordinationpb.Fence{Key: holder.Key, Token: holder.Token, MaxModRevision: l.drawRevision()}
			r.applyCounted(command.KindSubmit, &coordinationpb.SubmitRequest{
				Name: []byte("queue"), Items: []*coordinationpb.Item{{Id: l.drawKey()}},
				Fences: []*coordinationpb.Fence{fence},
			})
		case 1, 2:
			r.applyCounted(command.KindArrive, &coordinationpb.ArriveRequest{
				Name: []byte("barrier"), Generation: l.random.Uint64N(2), Participant: l.drawKey(),
				ParticipantCount: 3, SinceRevision: l.drawRevision(),
			})
		case 3:
			request := &etcdserverpb.DeleteRangeRequest{Key: append([]byte("barrier/arrived/0/"), l.drawKey()...)}
			if l.drawChance(8) {
				request = &etcdserverpb.DeleteRangeRequest{Key: []byte("barrier/"), RangeEnd: []byte("barrier0")}
			}
			l.applyRequest(command.KindDelete, request)
		case 4:
			l.applyLockKeyWrite()
		default:
			r.applyCoordinationCommand()
		}
	})
	r.requireSuccesses(command.KindSubmit, command.KindSubmit)
	r.requireSuccesses(command.KindArrive, command.KindArrive)
}
