package monitor

func (m *monitor) collectQueues(w metricWriter) {
	counts := m.Replica.GetMachine().GetQueueCounts()
	w.writeGauge("queue_waiting_items", "Unclaimed items of all work queues.", float64(counts.WaitingItemCount), nil)
	w.writeGauge("queue_claimed_items", "Claimed items of all work queues.", float64(counts.ClaimedItemCount), nil)
	w.writeGauge("queue_waiting_workers", "Workers that wait for an item.", float64(counts.WaitingWorkerCount), nil)
	w.writeCounter("queue_completed_items_total", "Completed items.", counts.CompletedCount, nil)
	w.writeCounter("queue_returned_items_total", "Claims that ended without a completion.",
		counts.ReturnedCount, nil)
	w.writeCounter("queue_dead_letters_total", "Items that were moved to a dead-letter prefix.",
		counts.DeadLetterCount, nil)
}
