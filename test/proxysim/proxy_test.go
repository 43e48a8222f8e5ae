package proxysim

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"quorate/internal/platform/budget"
	"quorate/internal/proxy"
	"quorate/internal/state/auth"
	"quorate/internal/state/command"
	"quorate/internal/transport/batchrpc"
	"quorate/internal/transport/rpc"
	"quorate/internal/wire"
)

const connectTimeout = 3 * time.Second

var probeMethod = rpc.NewMethod(wire.ProbeMethod)

// proxyMachine runs a rack proxy, or a host proxy and its workers.
type proxyMachine struct {
	*machine
	upstreams []*machine
	options   proxy.Options
	workers   []*worker
	run       *proxyRun
	// valueIndexes has that of the put whose value each of the host's keys has, or -1.
	valueIndexes     [maxKeyCount]int
	maxExecutedIndex int
}

// formatKey returns one of the host's keys, which sort by index.
func (m *proxyMachine) formatKey(index int) []byte {
	return []byte(m.address + strings.Repeat("k", index))
}

func (w *world) addProxy(address string, upstreams []*machine) *proxyMachine {
	m := &proxyMachine{machine: w.newMachine(address), upstreams: upstreams}
	for index := range m.valueIndexes {
		m.valueIndexes[index] = -1
	}
	omitTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			return slog.Attr{}
		}
		return attribute
	}
	m.options = proxy.Options{
		CoreCount: pickRandom(w, 1, 1, 2), RebalanceInterval: pickRandom(w, time.Second, proxy.DefaultRebalanceInterval),
		Logger: slog.New(slog.NewTextHandler(m, &slog.HandlerOptions{ReplaceAttr: omitTime})),
	}
	copy(m.options.AddressName[:], address)
	copy(m.options.SocketName[:], address+"/")
	for _, upstream := range upstreams {
		m.options.Endpoints = append(m.options.Endpoints, upstream.address)
	}
	m.startProxy()
	return m
}

// Write receives the proxy's log lines.
func (m *proxyMachine) Write(line []byte) (int, error) {
	m.world.traceEvent("%s: %s", m.address, bytes.TrimSpace(line))
	return len(line), nil
}

// startProxy replaces the process. The new one is in another container.
func (m *proxyMachine) startProxy() {
	w := m.world
	m.killProcess()
	copy(m.options.SocketName[:], fmt.Sprintf("%16d", w.allocateID()))
	started := m.startProcess(m.options.CoreCount)
	m.run, m.options.OutputBudget = new(proxyRun), budget.New(budget.DefaultLimitBytes)
	simulation := proxy.Simulation{StartTime: w.now, DrawRandom: w.random.Uint64, Connect: m.connectUpstream}
	for _, p := range started.pollers {
		simulation.Executors = append(simulation.Executors, p.flushQueue.GetExecutor())
	}
	simulation.StartProxy(started.router, m.options)
}

func (m *proxyMachine) connectUpstream(address string, done func([]proxy.SimulatedConn, *batchrpc.Status, time.Duration, error)) {
	w, pollers := m.world, m.process.pollers
	target := m.upstreams[slices.IndexFunc(m.upstreams, func(upstream *machine) bool { return upstream.address == address })]
	control, startTime := pollers[0].dialMachine(target), w.now
	if control == nil {
		done(nil, nil, 0, errors.New("connection refused"))
		return
	}
	conns := []proxy.SimulatedConn{control}
	for _, p := range pollers {
		conns = append(conns, p.dialMachine(target))
	}
	probe := control.startCall(control.flushQueue, probeMethod, 0, nil, func(_ *rpc.FlushQueue, response []byte, err error) {
		if err == nil {
			status, err := batchrpc.DecodeStatus(response)
			if err == nil && target.isPreviousRelease {
				status.Version = batchrpc.VersionDeadlines
			}
			done(conns, status, w.now-startTime, err)
			return
		}
		for _, conn := range conns {
			conn.Close()
		}
		done(nil, nil, 0, err)
	})
	control.flushQueue.RunAfter(connectTimeout, probe.Cancel)
}

// buildSiblingRegistration returns the first command of a proxy in another container with the same listen address.
func (m *proxyMachine) buildSiblingRegistration() []byte {
	registration := wire.Registration{Secret: m.world.random.Uint64(), HasRun: true, AddressName: m.options.AddressName}
	return command.Append(nil, command.KindRegisterSession, auth.Identity{}, registration.Encode())
}
