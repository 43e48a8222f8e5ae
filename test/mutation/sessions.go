package main

var sessionSeeds = suite{packagePath: "./test/sessionsim"}

// sessionMutations break the rules that make a proxy's writes execute exactly once.
var sessionMutations = []mutation{
	{
		"numbered write is executed again", "internal/state/fsm/sessions.go",
		"case number.Sequence < owner.GetNextSequence():", "case false:",
		sessionSeeds,
	},
	{
		"numbered write is executed after a gap", "internal/state/fsm/sessions.go",
		"case number.Sequence > owner.GetNextSequence():", "case false:",
		sessionSeeds,
	},
	{
		"repeated write gets a new number", "internal/transport/batchrpc/session.go",
		"write.copyCount == 1 && s.id != 0", "s.id != 0",
		sessionSeeds,
	},
	{
		"canceled write is sent again", "internal/transport/batchrpc/session.go",
		"c.number; c.write.isCanceled.Load()", "c.number; false",
		sessionSeeds,
	},
	{
		"read passes a canceled write", "internal/transport/batchrpc/session.go",
		"if !s.HasCanceledWrite() {", "if true {",
		sessionSeeds,
	},
	{
		"write of an ended session starts over", "internal/transport/batchrpc/session.go",
		"FormUnknownSession && write.copyCount > 1", "FormUnknownSession && false",
		sessionSeeds,
	},
	{
		"proxy acknowledges unanswered writes", "internal/transport/batchrpc/session.go",
		"FirstUnanswered = oldest.sequence", "FirstUnanswered = write.sequence",
		sessionSeeds,
	},
	{
		"registration keeps the previous session", "internal/state/session/table.go",
		"\t\tt.removeSession(previous)\n", "",
		sessionSeeds,
	},
	{
		"snapshot drops the sessions", "internal/state/fsm/image.go",
		"sections[sessionSection] = c.sessions", "",
		sessionSeeds,
	},
}
