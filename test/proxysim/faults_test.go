package proxysim

import (
	"slices"
	"time"

	"quorate/internal/state/fsm"
	"quorate/internal/state/session"
	"quorate/internal/transport/rpc"
)

// fault starts at once. It returns the function that ends it, if time alone does not.
type fault struct {
	name        string
	maxDuration time.Duration
	start       func(w *world, duration time.Duration) (stop func())
}

// longFaults outlast a lease, and leave a working path. One is active at a time.
var longFaults = []fault{
	{"kill", 8 * time.Second, killUpstream},
	{"pause", 8 * time.Second, func(w *world, duration time.Duration) func() { return pauseProcess(w.pickUpstream(), duration) }},
	{"partition", 8 * time.Second, func(w *world, duration time.Duration) func() {
		w.pickUpstream().partitionEndTime = w.now + duration
		return nil
	}},
	{"delay", 8 * time.Second, func(w *world, _ time.Duration) func() {
		return replaceValue(&w.pickMachine().delay, 50*time.Millisecond)
	}},
	{"loss", 8 * time.Second, func(w *world, _ time.Duration) func() {
		return replaceValue(&w.pickMachine().lossPercent, 3)
	}},
	{"narrow link", 8 * time.Second, func(w *world, duration time.Duration) func() {
		target := w.pickMachine()
		target.bytesPerSecond, target.rateLimitEndTime = pickRandom(w, 100_000, 1_000_000), w.now+duration
		return w.raiseLoad(duration)
	}},
	{"saturated rack proxies", 8 * time.Second, func(w *world, duration time.Duration) func() {
		var stops []func()
		for _, rack := range w.racks {
			stops = append(stops, replaceValue(&rack.timePerKilobyte, 2*time.Millisecond))
		}
		return w.raiseLoad(duration, stops...)
	}},
	{"saturated cluster", 8 * time.Second, func(w *world, duration time.Duration) func() {
		return w.raiseLoad(duration, replaceValue(&w.cluster.capacity, 1))
	}},
	{"loss of the quorum", 8 * time.Second, func(w *world, duration time.Duration) func() {
		w.stopCluster(duration)
		return nil
	}},
	{"kill of all replicas", 8 * time.Second, func(w *world, duration time.Duration) func() {
		w.stopCluster(duration)
		for _, r := range w.cluster.replicas {
			r.killProcess()
			w.runAfter(duration, r.startReplica)
		}
		return w.raiseLoad(duration)
	}},
	{"restores", 8 * time.Second, func(w *world, duration time.Duration) func() {
		for delay := time.Duration(0); delay <= duration; delay += 300*time.Millisecond + w.drawDuration(time.Second) {
			w.runAfter(delay, w.restoreCluster)
		}
		return nil
	}},
}

// shortFaults overlap the long ones.
var shortFaults = []fault{
	{"pause of a host proxy", maxHostPause, func(w *world, duration time.Duration) func() {
		return pauseProcess(pickRandom(w, w.hosts...).machine, duration)
	}},
	{"pause of a host proxy with delayed requests", maxHostPause, func(w *world, duration time.Duration) func() {
		host := pickRandom(w, w.hosts...)
		for _, s := range host.process.sockets {
			if s.peer.address != s.address && w.drawChance(50) {
				s.arrivalTime = max(s.arrivalTime, w.now+duration*11/10)
			}
		}
		w.runAfter(duration/20, func() { pauseProcess(host.machine, duration*19/20) })
		return nil
	}},
	{"short pause", 100 * time.Millisecond, func(w *world, duration time.Duration) func() { return pauseProcess(w.pickUpstream(), duration) }},
	{"restart of a host proxy", 20 * time.Millisecond, func(w *world, _ time.Duration) func() {
		host := pickRandom(w, w.hosts...)
		// Its last requests arrive after the first ones of the next run.
		for _, s := range host.process.sockets {
			if s.peer.address != s.address {
				s.arrivalTime = max(s.arrivalTime, w.now+w.drawDuration(time.Second))
			}
		}
		return host.startProxy
	}},
	{"reset of a connection", 0, func(w *world, _ time.Duration) func() {
		if target := w.pickUpstream().process; target != nil && len(target.sockets) > 0 {
			pickRandom(w, target.sockets...).Close()
		}
		return nil
	}},
	{"lagging apply", 500 * time.Millisecond, func(w *world, _ time.Duration) func() {
		return replaceValue(&pickRandom(w, w.cluster.replicas...).applyLag, 30*time.Millisecond)
	}},
	{"start of a proxy with the same address", 0, func(w *world, _ time.Duration) func() {
		if w.cluster.leader.process != nil {
			w.cluster.leader.addProposal(true, &proposal{command: pickRandom(w, w.hosts...).buildSiblingRegistration(), onApply: func(*rpc.FlushQueue, *fsm.Result) {}})
		}
		return nil
	}},
	{"burst of reads", 600 * time.Millisecond, func(w *world, duration time.Duration) func() {
		k := pickRandom(w, w.listWorkers()...)
		for delay := time.Duration(0); delay < duration; delay += 300 * time.Microsecond {
			w.runAfter(delay, func() {
				if k.tryConnect() {
					k.startRead(0)
				}
			})
		}
		return nil
	}},
	{"expiry of all sessions", 0, expireSessions},
}

const (
	// recoveryTime separates the long faults.
	recoveryTime = 2 * time.Second
	maxHostPause = 500 * time.Millisecond
)

func replaceValue[T any](target *T, value T) (restore func()) {
	previous := *target
	*target = value
	return func() { *target = previous }
}

func (w *world) listUpstreams() (machines []*machine) {
	for _, r := range w.cluster.replicas {
		machines = append(machines, r.machine)
	}
	for _, rack := range w.racks {
		machines = append(machines, rack.machine)
	}
	return machines
}

func (w *world) pickTarget(machines []*machine) *machine {
	target := pickRandom(w, machines...)
	w.traceEvent("the target is %s", target.address)
	return target
}

func (w *world) pickUpstream() *machine { return w.pickTarget(w.listUpstreams()) }

func (w *world) pickMachine() *machine {
	return w.pickTarget(append(w.listUpstreams(), w.hosts[0].machine))
}

func pauseProcess(target *machine, duration time.Duration) func() {
	if p := target.process; p != nil {
		p.pauseEndTime = max(p.pauseEndTime, p.world.now+duration)
	}
	return nil
}

func killUpstream(w *world, _ time.Duration) func() {
	target := w.pickUpstream()
	target.killProcess()
	index := slices.Index(w.listUpstreams(), target)
	if index < replicaCount {
		return w.cluster.replicas[index].startReplica
	}
	return w.racks[index-replicaCount].startProxy
}

func (w *world) stopCluster(duration time.Duration) {
	w.latencyExcuseTime = w.now + duration
	if w.cluster.outageEndTime = w.now + duration; duration > minOutageTimeout {
		w.outageExcuseTime = w.now + duration + recoveryTime
	}
}

// raiseLoad offers several times what the limits of the faults above allow. Its result also calls stops.
func (w *world) raiseLoad(duration time.Duration, stops ...func()) func() {
	w.latencyExcuseTime = w.now + duration
	for _, host := range w.hosts {
		for _, k := range host.workers[:1+w.random.IntN(3)] {
			stops = append(stops, replaceValue(&k.meanInterval, 2*time.Millisecond))
		}
	}
	return func() {
		for _, stop := range stops {
			stop()
		}
	}
}

func (w *world) restoreCluster() {
	w.traceEvent("fault: restore")
	w.restoreTime = w.now
	w.forgetLeases()
	// Writes accumulate until the first election.
	w.cluster.outageEndTime = w.now + w.drawDuration(200*time.Millisecond)
	w.cluster.restoreBackup(pickRandom(w, w.firstBackup, w.firstBackup, w.cluster.saveImage()))
	for _, host := range w.hosts {
		for key := range w.keyCount {
			current, _, _ := w.cluster.state.GetStore().GetLatest(host.formatKey(key))
			host.valueIndexes[key] = decodeCallIndex(current.Value)
		}
	}
}

// expireSessions stands for a long time without writes.
func expireSessions(w *world, _ time.Duration) func() {
	w.forgetLeases()
	w.cluster.logTime += 2 * session.IdleTimeout
	return nil
}

// runFaults starts faults one after another. The last one ends by endTime.
func (w *world) runFaults(faults []fault, minGap, endTime time.Duration) {
	gap := minGap + w.drawDuration(time.Second)
	if len(faults) == 0 || w.now+gap >= endTime {
		return
	}
	w.runAfter(gap, func() {
		selected := pickRandom(w, faults...)
		duration := min(pickRandom(w, selected.maxDuration, w.drawDuration(selected.maxDuration)), endTime-w.now)
		w.traceEvent("fault: %s for %v", selected.name, duration)
		stop := selected.start(w, duration)
		w.runAfter(duration, func() {
			if w.traceEvent("end of fault: %s", selected.name); stop != nil {
				stop()
			}
			w.runFaults(faults, minGap, endTime)
		})
	})
}

// selectFaults returns a random subset, so that some runs have much of one fault.
func (w *world) selectFaults(faults []fault) []fault {
	return slices.DeleteFunc(slices.Clone(faults), func(fault) bool { return w.drawChance(60) })
}
